//! What the checks found, and how much each of them examined.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::output::Output;

const MAX_LISTED_VIOLATIONS_PER_PROMISE: usize = 5;
const MAX_LISTED_IDS: usize = 3;

/// The checks, as `docs/specification/promises.md` names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    SavedPostsSurvive,
    TimelinesAgree,
    OrderIsStable,
    ReferenceOrder,
    ShownPostsAreValid,
    ValidPostsAreShown,
    HeldPostsAreKept,
    ShownPostsStay,
    Convergence,
    UnauthorizedWritesAreRefused,
    ExactlyOnce,
    CurrentIsComplete,
    ReadAccess,
    Labels,
    Events,
    NoCrash,
    SavedNeedsDisks,
    OwnPostsGetSaved,
    AuthorizedWritesAreAccepted,
    Members,
    BatchesAreAtomic,
    RemovedMembersStopReading,
    GracePeriod,
    RecoveryIsFinal,
    AppScope,
    InviteLimits,
    DeletedText,
    DamagedArchives,
    JoinsAreAnswered,
    RemovalsPassQuotas,
    Encryption,
    SavedFilesSurvive,
    ReadStateIsShared,
    ModerationApplies,
    RequestsAreDelivered,
    ConversionKeepsFeed,
    NotificationsAreSent,
    AnnotationsAgree,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub device: String,
    /// The `start_us` of the offending record.
    pub start_us: u64,
    pub detail: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub counts: BTreeMap<&'static str, usize>,
    /// For each healed interval with polls, the time until the last poll that saw a reader's feed change.
    pub convergence_ms: Vec<u64>,
    pub load_averages: Vec<f64>,
    /// A promise that is absent had nothing to check in this history.
    pub assertion_counts: BTreeMap<Promise, usize>,
    pub violation_counts: BTreeMap<Promise, usize>,
    pub violations: Vec<Violation>,
}

impl Report {
    /// Counts an assertion about `record`, and a violation unless `is_kept`.
    pub(super) fn assert(&mut self, promise: Promise, record: &Record, is_kept: bool, detail: impl FnOnce() -> String) {
        *self.assertion_counts.entry(promise).or_default() += 1;
        if is_kept {
            return;
        }
        let count = self.violation_counts.entry(promise).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATIONS_PER_PROMISE {
            let (device, start_us) = (record.device.clone(), record.start_us);
            self.violations.push(Violation { promise, device, start_us, detail: detail() });
        }
    }

    /// Asserts that `actual` has every ID of `expected`. `description` says which posts those are.
    pub(super) fn assert_superset<'a>(
        &mut self,
        promise: Promise,
        record: &Record,
        (feed, actual): (&str, &[String]),
        expected: impl Iterator<Item = &'a str>,
        description: &str,
    ) {
        let mut expected = expected.peekable();
        if expected.peek().is_none() {
            return;
        }
        let actual: HashSet<_> = actual.iter().map(String::as_str).collect();
        let missing: Vec<_> = expected.filter(|id| !actual.contains(id)).collect();
        self.assert(promise, record, missing.is_empty(), || {
            let examples = &missing[..missing.len().min(MAX_LISTED_IDS)];
            format!("feed {feed:.12} lacks {} {description}, such as {examples:?}", missing.len())
        });
    }

    pub fn is_violated(&self, promise: Promise) -> bool {
        self.violation_counts.contains_key(&promise)
    }

    /// Prints the report, and fails if it has a violation or no assertion about one of the `required` promises.
    pub fn print_and_conclude(&self, required: &[Promise], output: Output) -> Result<()> {
        output.print_report(self)?;
        ensure!(self.violation_counts.is_empty(), "promises are violated: {:?}", self.violation_counts);
        let unchecked: Vec<_> =
            required.iter().filter(|promise| !self.assertion_counts.contains_key(promise)).collect();
        ensure!(unchecked.is_empty(), "the history has nothing to check for {unchecked:?}");
        Ok(())
    }

    pub(super) fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counts.entry(name).or_default() += count;
    }
}
