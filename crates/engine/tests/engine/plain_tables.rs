//! A description outside a transaction avoids the catalog functions, and must equal one inside.

use super::*;

async fn check_description(fixture: &Fixture, name: &str, is_plain: bool) {
    let reference = TableReference::unqualified(name);
    let mut connection = fixture.engine.connect().await.unwrap();
    let actual = connection
        .describe_table(&reference)
        .await
        .unwrap()
        .unwrap();
    connection.begin().await.unwrap();
    let expected = connection.describe_table(&reference).await.unwrap();
    assert_eq!(Some(&actual), expected.as_ref(), "{name}");
    assert_eq!(actual.definition.has_only_columns(), is_plain, "{name}");
}

#[tokio::test]
async fn description_equals_that_of_the_catalog_functions() {
    let mut fixture = Fixture::start(
        "CREATE TYPE state AS ENUM ('a', 'b'); CREATE SEQUENCE numbers; CREATE TABLE parent (id INT PRIMARY KEY)",
    )
    .await;
    for (name, columns, is_plain) in [
        ("Mixed Case", "Id INT NOT NULL, t TEXT DEFAULT 'x''y'", true),
        ("dot.and'quote", "\"a\"\"b\" INT, rowid TEXT", true),
        ("double\"quote", "id INT DEFAULT NULL", true),
        (
            "types",
            "s state, d DECIMAL(9, 2), j JSON, i INTERVAL",
            true,
        ),
        ("collated", "t TEXT COLLATE nocase, z TIMESTAMPTZ", true),
        ("nested", "l INT[], a INT[2], s STRUCT(x INT)", true),
        ("sequenced", "id INT DEFAULT nextval('numbers')", false),
        ("checked", "id INT CHECK (id > 0)", false),
        ("constant_check", "id INT, CHECK (true)", false),
        ("keyed", "id INT UNIQUE", false),
        ("child", "id INT REFERENCES parent", false),
        ("generated", "id INT, next INT AS (id + 1)", false),
    ] {
        let sql = format!("CREATE TABLE {} ({columns})", quote_identifier(name));
        fixture.run(&sql).await.unwrap();
        check_description(&fixture, name, is_plain).await;
    }
    let next_value = fixture.run("SELECT nextval('numbers')").await;
    assert_eq!(next_value, fixture.run("SELECT 1::BIGINT").await);
}

#[tokio::test]
async fn description_follows_indexes_and_triggers() {
    let mut fixture = Fixture::start(
        "CREATE TABLE flat (id INT, s STRUCT(x INT)); CREATE TABLE nested (id INT, s STRUCT(x INT), l INT[]);
        CREATE TABLE other (l INT[]); CREATE TABLE audit (id INT)",
    )
    .await;
    let mut rules = Vec::from(["(id)", "((id + 1))", "((s.x))"].map(|key| {
        let create = format!("CREATE INDEX rule ON # {key}");
        (create, "DROP INDEX rule")
    }));
    rules.extend(["INSERT", "DELETE", "UPDATE OF id"].map(|event| {
        let create = format!(
            "CREATE TRIGGER rule AFTER {event} ON # FOR EACH STATEMENT INSERT INTO audit VALUES (1)"
        );
        (create, "DROP TRIGGER rule ON #")
    }));
    for table in ["flat", "nested"] {
        for (create, drop) in &rules {
            fixture.run(&create.replace('#', table)).await.unwrap();
            check_description(&fixture, table, false).await;
            check_description(&fixture, "other", true).await;
            fixture.run(&drop.replace('#', table)).await.unwrap();
            check_description(&fixture, table, true).await;
        }
    }
    // The plan of an UPDATE would not show an index without a column.
    for key in ["(rowid)", "((1))"] {
        let sql = format!("CREATE INDEX rule ON flat {key}");
        assert!(fixture.run(&sql).await.is_err(), "{key}");
    }
}
