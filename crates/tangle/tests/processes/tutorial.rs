//! Runs the `console` blocks of docs/guide/tutorial.md in a shell, and checks what they print.
//!
//! The expected lines must appear in order, in stdout and stderr together. In them `…` matches any text, and `<name>`
//! matches one word: its first use captures the word, and later uses, in commands too, stand for it.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Stdio};

use regex::{Captures, Regex};
use tangle_harness::{Error, Harness, Result};

use crate::support::{CONVERGENCE_TIMEOUT, create_harness};

const TUTORIAL: &str = include_str!("../../../../docs/guide/tutorial.md");
const PLACEHOLDER_PATTERN: &str = "<([a-z-]+)>";

type Values = BTreeMap<String, String>;

struct Step {
    command: &'static str,
    expected_lines: Vec<&'static str>,
}

fn parse_steps(markdown: &'static str) -> Vec<Step> {
    let blocks = markdown.split("```console\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let mut steps: Vec<Step> = Vec::new();
    for line in blocks.flat_map(str::lines) {
        match line.strip_prefix("$ ") {
            Some(command) => steps.push(Step { command, expected_lines: Vec::new() }),
            None if line == "…" => {}
            None => steps.last_mut().unwrap().expected_lines.push(line),
        }
    }
    steps
}

/// Returns `values` with the new captures, if `output` has the expected lines.
fn match_output(output: &str, expected_lines: &[&str], values: &Values) -> Option<Values> {
    let placeholder = Regex::new(PLACEHOLDER_PATTERN).unwrap();
    let (mut values, mut lines) = (values.clone(), output.lines());
    for expected in expected_lines {
        let mut new_names = Vec::new();
        let pattern = regex::escape(expected).replace(r"\-", "-").replace('…', ".*");
        let pattern = placeholder.replace_all(&pattern, |captures: &Captures| {
            values.get(&captures[1]).map(|value| regex::escape(value)).unwrap_or_else(|| {
                new_names.push(captures[1].to_owned());
                "([a-z0-9-]+)".to_owned()
            })
        });
        let pattern = Regex::new(&format!("^{pattern}$")).unwrap();
        let captures = lines.find_map(|line| pattern.captures(line))?;
        values.extend(new_names.into_iter().zip(1..).map(|(name, index)| (name, captures[index].to_owned())));
    }
    Some(values)
}

fn spawn_shell(harness: &Harness, script: &str, output_path: &Path) -> Result<Child> {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tangle")).parent().unwrap();
    let output = File::create(output_path)?;
    let mut command = harness.create_program_command("/bin/sh");
    command.args(["-c", &format!("exec {script}")]).current_dir(harness.get_directory());
    command.env("PATH", binary_directory).env("TMPDIR", harness.get_directory());
    Ok(command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).spawn()?)
}

#[test]
fn tutorial_runs_as_written() -> Result<()> {
    let harness = create_harness()?;
    let placeholder = Regex::new(PLACEHOLDER_PATTERN).unwrap();
    let (steps, mut values) = (parse_steps(TUTORIAL), Values::new());
    assert!(steps.len() >= 20);
    for Step { command, expected_lines } in steps {
        let script = placeholder.replace_all(command, |captures: &Captures| values[&captures[1]].clone()).into_owned();
        let output_path = harness.allocate_path("step");
        let mut child = spawn_shell(&harness, script.trim_end_matches('&'), &output_path)?;
        let check_output = || {
            let output = String::from_utf8_lossy(&std::fs::read(&output_path)?).into_owned();
            let mismatch = || Error::UnexpectedState(format!("$ {command}\n{output}\nexpected: {expected_lines:#?}"));
            match_output(&output, &expected_lines, &values).ok_or_else(mismatch)
        };
        values = if command.ends_with('&') {
            harness.wait_for_value("the command is ready", CONVERGENCE_TIMEOUT, || check_output().map(Some))?
        } else {
            let is_success = child.wait()?.success();
            let values = check_output()?;
            assert_eq!(is_success, !expected_lines[0].starts_with("error:"), "exit code of {command}");
            values
        };
    }
    Ok(())
}

#[test]
fn output_must_have_the_expected_lines_in_order() {
    let values = Values::from([("id".to_owned(), "abc".to_owned())]);
    let matched = match_output("noise\nPosted abc: saved\nkey k7.", &["Posted <id>: …", "key <new-key>."], &values);
    assert_eq!(matched.unwrap()["new-key"], "k7");
    assert_eq!(match_output("Posted xyz: saved", &["Posted <id>: …"], &values), None);
    assert_eq!(match_output("two\none", &["one", "two"], &values), None);
}
