//! Navigation by token index. An index past the end matches nothing.

use std::ops::{Deref, Range};

use pagelayer_engine_protocol::types::*;

use crate::duckdb::{Connection, Token, TokenType};

pub struct TokenCursor<'a> {
    pub sql: &'a str,
    tokens: Vec<Token<'a>>,
    /// For a bracket or CASE, the index of the token that closes it. Otherwise the token's own index.
    group_ends: Vec<usize>,
}

pub fn is_string(token: &Token) -> bool {
    token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_STRING_LITERAL
}

pub fn is_number(token: &Token) -> bool {
    token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_NUMBER_LITERAL
}

/// The value of a string literal without escapes.
pub fn get_plain_string(token: &Token) -> Option<String> {
    match token.text.strip_prefix("$$") {
        Some(text) => text.strip_suffix("$$").map(str::to_owned),
        None => Some(unquote(token)).filter(|text| quote_string(text) == token.text),
    }
}

pub fn unquote(token: &Token) -> String {
    match token.text.chars().next() {
        Some(quote @ ('"' | '`' | '\'')) if token.text.len() >= 2 => token.text
            [1..token.text.len() - 1]
            .replace(&format!("{quote}{quote}"), &quote.to_string()),
        _ => token.text.to_owned(),
    }
}

impl<'a> Deref for TokenCursor<'a> {
    type Target = [Token<'a>];

    fn deref(&self) -> &Self::Target {
        &self.tokens
    }
}

impl<'a> TokenCursor<'a> {
    pub fn new(connection: &Connection, sql: &'a str) -> EngineResult<Self> {
        let tokens = connection.tokenize(sql)?;
        let mut group_ends = Vec::from_iter(0..tokens.len());
        let mut open_indexes: Vec<usize> = Vec::new();
        for (index, token) in tokens.iter().enumerate() {
            // CASE and END can also be field names and aliases.
            let is_keyword = |word| token.is(word) && index > 0 && !tokens[index - 1].is(".");
            let is_case = |&index: &usize| tokens[index].is("case");
            if token.is_any(&["(", "[", "{"]) || is_keyword("case") {
                open_indexes.push(index);
            } else if token.is_any(&[")", "]", "}"]) {
                if let Some(start) = std::iter::from_fn(|| open_indexes.pop()).find(|i| !is_case(i))
                {
                    group_ends[start] = index;
                }
            } else if is_keyword("end")
                && let Some(start) = open_indexes.pop_if(|start| is_case(start))
            {
                group_ends[start] = index;
            }
        }
        Ok(Self {
            sql,
            tokens,
            group_ends,
        })
    }

    /// Whether the tokens from `index` on are `words`, in this order.
    pub fn is_at(&self, index: usize, words: &[&str]) -> bool {
        (words.iter().zip(index..)).all(|(word, index)| self.is_any_at(index, &[word]))
    }

    pub fn is_any_at(&self, index: usize, words: &[&str]) -> bool {
        self.get(index).is_some_and(|token| token.is_any(words))
    }

    /// The index after `words` if they are at `index`, and otherwise `index`.
    pub fn skip(&self, index: usize, words: &[&str]) -> usize {
        index + words.len() * usize::from(self.is_at(index, words))
    }

    /// The index after the token at `index` and the group that it opens.
    pub fn skip_group(&self, index: usize) -> usize {
        self.group_ends.get(index).unwrap_or(&index) + 1
    }

    /// The indexes from `start` to the end of its group, without the contents of nested groups.
    pub fn iterate_level(&self, start: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(start), |&index| Some(self.skip_group(index)))
            .take_while(|&index| index < self.len() && !self[index].is_any(&[")", "]", "}"]))
    }

    /// The non-empty items of the comma-separated list in `range`.
    pub fn split_list(&self, range: Range<usize>) -> Vec<Range<usize>> {
        let commas = (self.iterate_level(range.start))
            .take_while(|&index| index < range.end)
            .filter(|&index| self[index].is(","));
        let mut start = range.start;
        (commas.chain([range.end]))
            .map(|end| std::mem::replace(&mut start, end + 1)..end)
            .filter(|item| !item.is_empty())
            .collect()
    }

    /// The first `words` on the level of `start`, other than a field name, an alias or IS DISTINCT FROM.
    pub fn find_clause(&self, start: usize, words: &[&str]) -> Option<usize> {
        self.iterate_level(start).find(|&index| {
            let previous = index.wrapping_sub(1);
            self.is_at(index, words)
                && !self.is_label(index)
                && (!self.is_at(previous, &["distinct"]) || self.is_label(previous))
        })
    }

    /// Whether the token follows a dot or the keyword AS, where a reserved word, even AS, is a name.
    fn is_label(&self, index: usize) -> bool {
        let earlier_tokens = self[..index].iter().rev();
        let as_count = earlier_tokens.take_while(|token| token.is("as")).count();
        let follows_dot = self.is_at(index.wrapping_sub(as_count + 1), &["."]);
        (as_count % 2 == 1) != follows_dot
    }

    pub fn get_text(&self, range: Range<usize>) -> &'a str {
        match self.get(range) {
            Some(tokens @ [first, ..]) => {
                &self.sql[first.range.start..tokens[tokens.len() - 1].range.end]
            }
            _ => "",
        }
    }

    pub fn get_suffix(&self, start: usize) -> &'a str {
        self.get_text(start..self.len())
    }

    /// The dotted name at `start`, and the index after it. Of `COMMENT ON COLUMN`, the table's name.
    pub fn parse_name(&self, start: usize) -> Option<(TableReference, usize)> {
        let mut end = start + 1;
        while self.is_at(end, &["."]) {
            end += 2;
        }
        if self.is_at(0, &["comment", "on", "column"]) {
            end -= 2;
        }
        let mut parts = Vec::from_iter(self.get(start..end)?.iter().step_by(2).map(unquote));
        let reference = TableReference {
            name: parts.pop().filter(|name| !name.is_empty())?,
            schema: parts.pop(),
            catalog: parts.pop(),
        };
        parts.is_empty().then_some((reference, end))
    }
}
