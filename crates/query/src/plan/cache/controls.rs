//! Remembers what the statements around a query do, so that they need no engine either: BEGIN,
//! COMMIT, a SET of a literal, and the script that joins them.

use pagelayer_engine_protocol::reader::{EXACT_DECIMALS_COMMENT, ReaderStatementKind as Kind};

use super::lexer::lex_text;
use super::shape::HoleSet;
use super::{PlanCache, get_shape};
use crate::engines::Settings;
use crate::execute::{Classification, Query};
use crate::snapshot::Snapshot;

const FIRST_WORDS: [&str; 9] = [
    "abort", "begin", "commit", "end", "reset", "rollback", "set", "start", "use",
];
/// For the text of a statement, and for the settings that it leaves.
const MAX_CONTROL_BYTES: usize = 1024;

#[derive(Clone)]
pub enum Control {
    /// DuckDB splits texts of this shape as [`split_script`] does.
    Script,
    /// With the session's settings after it, if it changes them.
    Statement(Kind, Option<Settings>),
}

/// Spares a query the computation of its shape.
fn may_be_control(sql: &str) -> bool {
    let first_word = sql
        .trim_start()
        .split(|next: char| !next.is_ascii_alphabetic())
        .next();
    (FIRST_WORDS.iter())
        .any(|word| first_word.is_some_and(|first| first.eq_ignore_ascii_case(word)))
}

/// The statement without its outer comments and its semicolon.
fn trim_statement(sql: &str) -> Option<&str> {
    Some(
        sql[lex_text(sql)?.body]
            .trim_end_matches(';')
            .trim_ascii_end(),
    )
}

fn split_script(sql: &str) -> Option<Vec<&str>> {
    let text = lex_text(sql).filter(|_| !sql.ends_with(EXACT_DECIMALS_COMMENT))?;
    let mut start = text.body.start;
    let take_piece =
        |end: usize| sql[std::mem::replace(&mut start, end + 1).min(end)..end].trim_ascii();
    let pieces = text
        .semicolons
        .into_iter()
        .chain([text.body.end])
        .map(take_piece);
    Some(pieces.filter(|piece| !piece.is_empty()).collect())
}

/// Whether the statement `sql` resets a setting, or sets it to one literal or name.
fn is_constant_setting(sql: &str) -> bool {
    let Some((sql, text)) = trim_statement(sql).and_then(|sql| Some((sql, lex_text(sql)?))) else {
        return false;
    };
    let prefix = match &*text.literals {
        [] => sql,
        [(range, _)] if range.end == sql.len() => &sql[..range.start],
        _ => return false,
    };
    let prefix = prefix.to_ascii_lowercase().replace('=', " to ");
    let is_name = |word: &&str| {
        word.bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte))
    };
    let words = Vec::from_iter(prefix.split_ascii_whitespace());
    words.iter().all(is_name)
        && matches!(
            (&*words, text.literals.len()),
            (["reset" | "use", _] | ["reset", _, _], 0)
                | (
                    ["set", _, "to"]
                        | ["set", "session" | "variable", _, "to"]
                        | ["set", "time", "zone"],
                    1
                )
        )
}

impl PlanCache {
    /// What the engine would say of `query`, and the settings that it would leave.
    pub async fn find_control(
        &self,
        snapshot: &Snapshot,
        query: &Query,
    ) -> Option<(Classification, Option<Settings>)> {
        let sql = Some(&query.key.sql).filter(|sql| may_be_control(sql))?;
        let shape = get_shape(snapshot, query).await?;
        let control = (self.controls.get(&shape.compute_key(HoleSet::default())))
            .or_else(|| self.controls.get(&shape.digest))?;
        Some(match control {
            Control::Script => {
                let statements = split_script(sql)?.into_iter().map(str::to_owned);
                (Classification::Script(statements.collect()), None)
            }
            Control::Statement(kind, settings) => (Classification::Statement(kind), settings),
        })
    }

    /// `query` was authorized on `snapshot`, and has succeeded. If it has run, it has left `settings`.
    pub async fn record_control(
        &self,
        snapshot: &Snapshot,
        query: &Query,
        classification: &Classification,
        settings: Option<&Settings>,
    ) {
        let sql = &query.key.sql;
        let is_small = |settings: &Settings| {
            settings.iter().map(String::len).sum::<usize>() <= MAX_CONTROL_BYTES
        };
        let control = match classification {
            _ if !may_be_control(sql) => return,
            Classification::Script(statements) => {
                let expected =
                    Option::<Vec<_>>::from_iter(statements.iter().map(|sql| trim_statement(sql)));
                let actual = split_script(sql)
                    .and_then(|pieces| pieces.into_iter().map(trim_statement).collect());
                match expected.is_some() && actual == expected {
                    true => Control::Script,
                    false => return,
                }
            }
            _ if sql.len() > MAX_CONTROL_BYTES => return,
            Classification::Statement(
                kind @ (Kind::Begin | Kind::End | Kind::SelectSnapshot(_)),
            ) => Control::Statement(kind.clone(), None),
            Classification::Statement(
                kind @ Kind::Setting {
                    reads_tables: false,
                },
            ) if is_constant_setting(sql) && settings.is_some_and(is_small) => {
                Control::Statement(kind.clone(), settings.cloned())
            }
            Classification::Statement(_) => return,
        };
        if let Some(shape) = get_shape(snapshot, query).await {
            let key = match control {
                Control::Script => shape.digest,
                Control::Statement(..) => shape.compute_key(HoleSet::default()),
            };
            self.controls.insert(key, control);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_literal_is_a_constant_setting() {
        for (sql, expected) in [
            ("SET TimeZone='Asia/Tokyo';", true),
            ("set time zone 'UTC'", true),
            ("SET VARIABLE customer TO 7", true),
            ("RESET VARIABLE customer", true),
            ("USE archive", true),
            ("SET VARIABLE start = current_date", false),
            ("SET VARIABLE start = current_date - 1", false),
            (
                "SET VARIABLE start = current_timestamp AT TIME ZONE 'UTC'",
                false,
            ),
            ("SET VARIABLE start = TIMETZ '10:00'", false),
            ("SET VARIABLE start = 1 + random()", false),
        ] {
            assert_eq!(is_constant_setting(sql), expected, "{sql}");
        }
    }

    #[test]
    fn script_is_split_outside_quotes_and_comments() {
        let pieces = split_script("BEGIN;; SELECT ';' /* ; */ AS \";\";\nCOMMIT; -- ;");
        assert_eq!(
            pieces.unwrap(),
            ["BEGIN", "SELECT ';' /* ; */ AS \";\"", "COMMIT"]
        );
    }
}
