//! Standard output, tables and logs.

use std::io::{self, IsTerminal, Write};

use tracing_subscriber::EnvFilter;

/// Logs to standard error. `PAGELAYER_LOG` overrides `default_filter`.
pub fn initialize_logging(default_filter: &str, is_json: bool) {
    let filter =
        EnvFilter::try_from_env("PAGELAYER_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    // h2 warns of each acknowledgment of a PING that `DeliveryTracker` sent.
    let directive = "h2::proto::ping_pong=error".parse();
    let filter = filter.add_directive(directive.expect("the directive is valid"));
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false);
    if is_json {
        subscriber.json().flatten_event(true).init()
    } else {
        subscriber.init()
    }
}

/// Prints `text`. A closed pipe, as in `pagelayer ... | head`, is not an error.
pub fn print_line(text: &str) -> anyhow::Result<()> {
    match writeln!(io::stdout().lock(), "{}", text.trim_end()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Prints `report` as one line of JSON if `is_json`, and otherwise the result of `format_text`.
pub fn print_report(
    is_json: bool,
    report: &impl serde::Serialize,
    format_text: impl FnOnce() -> String,
) -> anyhow::Result<()> {
    print_line(&if is_json {
        serde_json::to_string(report)?
    } else {
        format_text()
    })
}

/// Aligns `rows` in columns under `headings`, and escapes the characters that control a terminal.
pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(str::to_owned))
        .chain(
            rows.into_iter()
                .map(|row| row.map(|cell| escape_control_characters(&cell))),
        )
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let line: String = row
            .iter()
            .zip(widths)
            // A format width above 65,535 would panic.
            .map(|(cell, width)| cell.clone() + &" ".repeat(width - cell.chars().count() + 2))
            .collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

fn escape_control_characters(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Returns the start of a client's text on one line, without characters that control a terminal.
pub fn summarize_sql(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 120;
    let words = text.split(|character: char| character.is_whitespace() || character.is_control());
    let line = Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ");
    match line.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((end, _)) => format!("{}…", &line[..end]),
        None => line,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_a_cell_of_any_length() {
        let name = "é".repeat(70_000);
        let text = format_table(["NAME", "ROWS"], [[name.clone(), "1".to_owned()]]);
        let padding = " ".repeat(70_000 - "NAME".len());
        assert_eq!(text, format!("NAME{padding}  ROWS\n{name}  1\n"));
    }
}
