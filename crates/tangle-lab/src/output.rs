//! Prints a command's report as JSON or as text.

use std::io::Write;

use serde::Serialize;
use serde_json::Value;

/// The output format that the global `--json` flag selects.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    /// Prints `report` as one line of JSON, or as indented `name: value` lines.
    pub fn print_report(self, report: &impl Serialize) -> anyhow::Result<()> {
        let mut stdout = std::io::stdout().lock();
        if self.is_json {
            writeln!(stdout, "{}", serde_json::to_string(report)?)?;
        } else {
            write_text(&mut stdout, &serde_json::to_value(report)?, 0)?;
        }
        Ok(())
    }
}

fn write_text(writer: &mut impl Write, value: &Value, indent: usize) -> std::io::Result<()> {
    match value {
        Value::Object(fields) => fields.iter().try_for_each(|(name, field)| {
            if field.is_object() || field.get(0).is_some_and(Value::is_object) {
                writeln!(writer, "{:indent$}{name}:", "")?;
                write_text(writer, field, indent + 2)
            } else {
                writeln!(writer, "{:indent$}{name}: {field}", "")
            }
        }),
        Value::Array(rows) => rows.iter().try_for_each(|row| writeln!(writer, "{:indent$}{row}", "")),
        _ => writeln!(writer, "{:indent$}{value}", ""),
    }
}
