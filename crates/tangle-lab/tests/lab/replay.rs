//! The validity rules against test vectors that an independent executable model produced.

use std::process::Command;

use tangle_lab::correctness::replay::{Scenario, Verdicts, replay_scenario};

const NAMED_SCENARIOS: &str = include_str!("../fixtures/named-scenarios.jsonl");
const GENERATED_SCENARIOS: &str = include_str!("../fixtures/generated-scenarios.jsonl");

fn assert_scenarios_agree(lines: &str, expected_count: usize) {
    assert_eq!(lines.lines().count(), expected_count);
    for line in lines.lines() {
        let scenario: Scenario = serde_json::from_str(line).unwrap();
        for shuffle_seed in [None, Some(1), Some(2), Some(3)] {
            let verdicts = replay_scenario(&scenario, shuffle_seed).unwrap();
            assert_eq!(
                Some(verdicts),
                scenario.expected,
                "scenario {} with shuffle seed {shuffle_seed:?}",
                scenario.name
            );
        }
    }
}

#[test]
fn named_scenarios_agree_in_any_order() {
    assert_scenarios_agree(NAMED_SCENARIOS, 24);
}

#[test]
fn generated_scenarios_agree_in_any_order() {
    assert_scenarios_agree(GENERATED_SCENARIOS, 6);
}

#[test]
fn change_scenarios_agree_in_any_order() {
    assert_scenarios_agree(include_str!("../fixtures/change-scenarios.jsonl"), 15);
}

#[test]
fn format_2_scenarios_agree_in_any_order() {
    let lines = include_str!("../fixtures/format-2-scenarios.jsonl");
    assert_scenarios_agree(lines, lines.lines().count().max(12));
}

#[test]
fn command_prints_verdicts_and_fails_only_on_a_wrong_expectation() {
    let mut scenario: serde_json::Value = serde_json::from_str(NAMED_SCENARIOS.lines().next().unwrap()).unwrap();
    let expected: Verdicts = serde_json::from_value(scenario["expected"].take()).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let run_replay = |scenario: &serde_json::Value| {
        std::fs::write(file.path(), format!("{scenario}\r\n\r\n")).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_tangle-lab")).arg("replay").arg(file.path()).output().unwrap();
        assert_eq!(serde_json::from_slice::<Verdicts>(&output.stdout).unwrap(), expected);
        output.status.success()
    };
    assert!(run_replay(&scenario));
    scenario["expected"] = serde_json::json!({"rejected": [], "order": [], "labelled": []});
    assert!(!run_replay(&scenario));
}
