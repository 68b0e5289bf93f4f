//! Recognizes the PostgreSQL statements that DuckDB lacks, or that change the protocol's state.

use super::copy::{CopyOptions, parse_copy};
use super::error::{Error, FEATURE_NOT_SUPPORTED, Result};
use super::tokens::{Token, TokenKind, find_symbol, join_tokens, strip_phrase};

#[derive(Clone, Debug)]
pub enum Command {
    Empty,
    /// The backend runs it.
    Sql(String),
    /// `COPY ... TO STDOUT`, with its query.
    Copy(String, CopyOptions),
    /// Connection pools send it, and no session can listen.
    Unlisten,
    Begin,
    Commit,
    Rollback,
    Savepoint(String),
    ReleaseSavepoint(String),
    RollbackToSavepoint(String),
    /// Without a value, it resets.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    Show(String),
    ResetAll,
    DiscardAll,
    /// `None` means all, here and in `Close`.
    Deallocate(Option<String>),
    Declare {
        cursor: String,
        sql: String,
        /// WITH HOLD.
        is_held: bool,
    },
    Fetch {
        cursor: String,
        row_count: usize,
    },
    Close(Option<String>),
}

impl Command {
    pub fn parse(tokens: &[Token]) -> Result<Self> {
        let Some((first, rest)) = tokens.split_first() else {
            return Ok(Self::Empty);
        };
        let has_only = |words: &str| {
            rest.iter()
                .all(|token| words.split(' ').any(|word| token.is(word)))
        };
        let has_word = |word| rest.iter().any(|token| token.is(word));
        let get_name = |token: &Token| (!token.is("all")).then(|| token.to_value());
        let command = match (&*first.text.to_ascii_lowercase(), rest) {
            ("begin" | "start", _)
                if has_only(
                    "work transaction isolation level serializable repeatable read committed uncommitted write only not deferrable ,",
                ) =>
            {
                Some(Self::Begin)
            }
            ("commit" | "end", _) if has_only("work transaction") => Some(Self::Commit),
            ("rollback" | "abort", _) if has_only("work transaction") => Some(Self::Rollback),
            ("rollback", [.., name]) if has_word("to") => {
                Some(Self::RollbackToSavepoint(name.to_value()))
            }
            ("savepoint", [name]) => Some(Self::Savepoint(name.to_value())),
            ("release", [name] | [_, name]) => Some(Self::ReleaseSavepoint(name.to_value())),
            ("set" | "pragma", _) => match parse_set(rest) {
                None => return check_setting_name(rest).map(|()| Self::Sql(join_tokens(tokens))),
                command => command,
            },
            ("reset", [name]) if name.is("all") => Some(Self::ResetAll),
            ("reset", _) => parse_setting_name(rest).map(|name| Self::Set {
                name,
                value: None,
                is_local: false,
            }),
            ("show", _) => parse_setting_name(rest).map(Self::Show),
            ("discard", [name]) if name.is("all") => Some(Self::DiscardAll),
            ("deallocate", [name] | [_, name]) => Some(Self::Deallocate(get_name(name))),
            ("close", [name]) => Some(Self::Close(get_name(name))),
            ("declare", [name, options @ ..])
                if !options.first().is_some_and(|option| option.is("binary")) =>
            {
                find_symbol(options, "for").map(|index| Self::Declare {
                    cursor: name.to_value(),
                    sql: join_tokens(&options[index + 1..]),
                    is_held: options[..index]
                        .windows(2)
                        .any(|pair| strip_phrase(pair, "with hold").is_some()),
                })
            }
            ("fetch", [options @ .., name]) => Some(Self::Fetch {
                cursor: name.to_value(),
                row_count: parse_fetch_count(options)?,
            }),
            ("unlisten", [_]) => Some(Self::Unlisten),
            ("copy", _) if has_word("stdout") => {
                let (sql, options) = parse_copy(rest)?;
                Some(Self::Copy(sql, options))
            }
            _ => None,
        };
        Ok(command.unwrap_or_else(|| Self::Sql(join_tokens(tokens))))
    }
}

/// `None` unless the session keeps the setting.
fn parse_setting_name(tokens: &[Token]) -> Option<String> {
    let name = String::from_iter(
        tokens
            .iter()
            .map(|token| token.to_value().to_ascii_lowercase()),
    );
    let name = name.replace("transactionisolationlevel", "transaction_isolation");
    super::settings::is_known(&name).then_some(name)
}

/// DuckDB has more ways to quote a name, which would change a setting without the session's checks.
fn check_setting_name(tokens: &[Token]) -> Result<()> {
    let end = (tokens.iter()).position(|token| token.is("=") || token.is("to"));
    let is_unknown_quote = |token: &Token| token.is("`") || token.kind == TokenKind::String;
    match tokens[..end.unwrap_or(0)].iter().any(is_unknown_quote) {
        true => Err(Error::new(
            FEATURE_NOT_SUPPORTED,
            "the name of a setting must be unquoted or in double quotes",
        )),
        false => Ok(()),
    }
}

fn parse_set(tokens: &[Token]) -> Option<Command> {
    let local_tokens = strip_phrase(tokens, "local");
    let tokens = local_tokens
        .or(strip_phrase(tokens, "session"))
        .unwrap_or(tokens);
    let (name, values) = if let Some(values) = strip_phrase(tokens, "time zone") {
        ("timezone".to_owned(), values)
    } else if tokens.first()?.is("transaction") || tokens[0].is("characteristics") {
        // Every transaction reads one snapshot, which satisfies every isolation level.
        ("transaction_isolation".to_owned(), &[][..])
    } else {
        let index = tokens
            .iter()
            .position(|token| token.is("=") || token.is("to"))?;
        (parse_setting_name(&tokens[..index])?, &tokens[index + 1..])
    };
    let is_default = values
        .iter()
        .all(|value| value.is("default") || value.is("local"));
    let value = (!is_default).then(|| values.iter().map(|token| token.to_value()).collect());
    Some(Command::Set {
        name,
        value,
        is_local: local_tokens.is_some(),
    })
}

fn parse_fetch_count(options: &[Token]) -> Result<usize> {
    options
        .iter()
        .try_fold(1, |row_count, option| match &*option.to_value() {
            "forward" | "next" | "from" | "in" => Ok(row_count),
            "all" => Ok(usize::MAX),
            text => text.parse().map_err(|_| {
                Error::new(
                    FEATURE_NOT_SUPPORTED,
                    format!("a cursor only moves forward, but FETCH has {text:?}"),
                )
            }),
        })
}
