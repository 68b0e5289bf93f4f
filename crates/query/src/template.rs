//! Groups statements by their text without its literals and comments.
//!
//! Only scheduling, warming and statistics use templates, so a wrong grouping changes no result.

use std::hash::{DefaultHasher, Hasher};

pub use pagelayer_engine_client::format_template;

pub fn hash_template(sql: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(format_template(sql).as_bytes());
    hasher.finish()
}

/// The first name after a `FROM`, in lower case and without quotes, or the empty string.
pub fn guess_table_name(sql: &str) -> String {
    let template = format_template(sql).to_lowercase().replace('"', "");
    let template = template.replace('(', " ( ").replace([')', ',', ';'], " ");
    let words = Vec::from_iter(template.split_whitespace());
    let is_table_name = |index: &usize| match words[..=*index] {
        [.., "extract", "(", _, "from", _] | [.., "distinct", "from", _] | [.., "("] => false,
        [.., "from", _] => true,
        _ => false,
    };
    (0..words.len())
        .find(is_table_name)
        .map_or("", |index| words[index])
        .to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_name_skips_subqueries_and_expressions() {
        for (sql, expected) in [
            (
                "SELECT extract(hour FROM ts) FROM(FROM \"Main\".t1) JOIN t2",
                "main.t1",
            ),
            (
                "/* FROM a */ SELECT b IS DISTINCT FROM c, 'FROM d' from t;",
                "t",
            ),
            ("SELECT 1", ""),
        ] {
            assert_eq!(guess_table_name(sql), expected);
        }
    }

    #[test]
    fn template_omits_literals_and_comments_and_keeps_names() {
        for (sql, expected) in [
            (
                "-- user 7\nSELECT  1.5, 'it''s' /* é */ FROM t1 ",
                "SELECT ?, ? FROM t1",
            ),
            (
                "SELECT \"a 1\", é2 - 3 WHERE x = $1",
                "SELECT \"a 1\", é2 - ? WHERE x = $1",
            ),
            ("SELECT 'unterminated", "SELECT ?"),
        ] {
            assert_eq!(format_template(sql), expected);
        }
    }
}
