//! What a device reports after healing is what the latest call has set.

use std::collections::HashMap;

use super::Report;
use super::history::History;
use super::record::Operation;

pub fn check_observations(history: &History, report: &mut Report) {
    let mut expectations = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::Expectation { subject, value } => drop(expectations.insert(subject, value)),
            Operation::Observation { promise, subject, value } => {
                let expected = expectations.get(subject);
                report.assert(*promise, record, expected == Some(&value), || {
                    format!("{subject} is {value}, expected {expected:?}")
                });
            }
            _ => {}
        }
    }
}
