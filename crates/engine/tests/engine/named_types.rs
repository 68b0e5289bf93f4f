//! Constraints and indexes whose expressions name a type outside the default search path.

use super::*;

const SALES_SQL: &str =
    "CREATE SCHEMA sales; USE sales; CREATE TYPE status AS ENUM ('open', 'void')";

async fn restart_and_checkpoint(fixture: Fixture) -> Fixture {
    let options = EngineOptions {
        engine_reopen_rows: Some(1),
        ..EngineOptions::default()
    };
    let mut fixture = fixture.restart(options).await;
    let outcome = fixture
        .connection
        .checkpoint(VacuumMode::Run)
        .await
        .unwrap();
    assert!(matches!(outcome, CheckpointOutcome::Done));
    fixture
}

#[tokio::test]
async fn constraints_equal_those_of_duckdb() {
    let mut fixture = Fixture::start(
        r#"CREATE SCHEMA "s(";
        CREATE TABLE "s("."a ""(b" ("PRIMARY" INT, "x, y)" TEXT DEFAULT ', UNIQUE(''', é INT UNIQUE,
            PRIMARY KEY ("PRIMARY", "x, y)"), CHECK ("x, y)" <> ')"'), CHECK (length("x, y)") > é));
        CREATE TABLE "s(".child (Id INT PRIMARY KEY, parent INT REFERENCES "s(".child, "REFERENCES" TEXT,
            nested STRUCT("UNIQUE" INT, b ENUM('CHECK', ','))[], doubled AS (Id * 2), key INT NOT NULL,
            FOREIGN KEY (key, "REFERENCES") REFERENCES "s("."a ""(b", UNIQUE (parent, key),
            CHECK (key > 0), CHECK (key < 9));
        CREATE TABLE plain (id INT)"#,
    )
    .await;
    let mut results = Vec::new();
    for source in [CONSTRAINTS_SQL, "duckdb_constraints()"] {
        let sql = format!(
            "SELECT schema_name, table_name, constraint_name, constraint_type, constraint_text,
                constraint_column_indexes, constraint_column_names, referenced_table, referenced_column_names
            FROM {source} WHERE constraint_type <> 'NOT NULL' ORDER BY ALL"
        );
        results.push(fixture.run(&sql).await.unwrap());
    }
    assert_eq!(results[0], results[1]);
    assert_eq!(results[0].split(';').count(), 10);
}

#[tokio::test]
async fn index_keeps_its_type_after_a_restart_and_a_reopen() {
    let fixture = Fixture::start(&format!(
        "{SALES_SQL}; CREATE SCHEMA other;
        CREATE TABLE orders (state TEXT); CREATE UNIQUE INDEX a ON orders ((state::status));
        CREATE TABLE other.empty (state TEXT); CREATE INDEX b ON other.empty ((state::status));
        CREATE TYPE main.status AS ENUM ('new', 'open'); CHECKPOINT;
        INSERT INTO orders VALUES ('open')"
    ))
    .await;
    let mut fixture = restart_and_checkpoint(fixture).await;
    for _ in 0..2 {
        let error = fixture
            .run("INSERT INTO sales.orders VALUES ('open')")
            .await;
        assert_eq!(error.unwrap_err().kind, EngineErrorKind::Constraint);
        fixture
            .run("INSERT INTO other.empty VALUES ('void')")
            .await
            .unwrap();
        fixture
            .connection
            .checkpoint(VacuumMode::Run)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn index_on_a_lost_temporary_type_costs_no_row() {
    let fixture = Fixture::start(&format!(
        "{SALES_SQL}; CREATE TEMP TYPE lost AS ENUM ('open'); CREATE TABLE orders (state TEXT);
        CREATE INDEX broken ON orders ((state::lost)); CREATE INDEX kept ON orders ((state::status));
        CHECKPOINT; INSERT INTO orders VALUES ('open')"
    ))
    .await;
    let mut fixture = restart_and_checkpoint(fixture).await;
    fixture
        .run("INSERT INTO sales.orders VALUES ('void')")
        .await
        .unwrap();
    assert_eq!(fixture.run("FROM sales.orders").await.unwrap(), "open;void");
    let names = fixture.run("SELECT index_name FROM duckdb_indexes()").await;
    assert_eq!(names.unwrap(), "kept");
    let record = "SELECT statement FROM sales.pagelayer_dropped_index_broken";
    let statement = fixture.run(record).await.unwrap();
    assert!(statement.starts_with("CREATE INDEX broken"), "{statement}");
}

/// A temporary type leaves no recorded dependency, like an index of an imported file.
#[tokio::test]
async fn unbindable_index_is_dropped_only_as_the_last_resort() {
    let tables = ["moved", "ambiguous", "unwritten"].map(|name| {
        format!(
            "CREATE TEMP TYPE {name}_type AS ENUM ('open', 'void'); CREATE TABLE {name} (state TEXT);
            CREATE UNIQUE INDEX {name}_index ON {name} ((state::{name}_type));
            COMMENT ON INDEX {name}_index IS 'text'; INSERT INTO {name} VALUES ('void');"
        )
    });
    let fixture = Fixture::start(&format!(
        "{} CREATE SCHEMA a; CREATE SCHEMA b; CREATE TYPE a.moved_type AS ENUM ('void', 'open');
        CREATE TYPE a.ambiguous_type AS ENUM ('open', 'void'); CREATE TYPE b.ambiguous_type AS TEXT;
        CHECKPOINT; INSERT INTO moved VALUES ('open'); INSERT INTO ambiguous VALUES ('open')",
        tables.concat()
    ))
    .await;
    let fixture = restart_and_checkpoint(fixture).await;
    let mut fixture = restart_and_checkpoint(fixture).await;
    for state in ["open", "void"] {
        let result = fixture
            .run(&format!("INSERT INTO moved VALUES ('{state}')"))
            .await;
        assert_eq!(result.unwrap_err().kind, EngineErrorKind::Constraint);
    }
    let sql = "SELECT index_name, comment FROM duckdb_indexes() ORDER BY ALL";
    let indexes = fixture.run(sql).await.unwrap();
    assert_eq!(indexes, "moved_index,text;unwritten_index,text");
    let sql = "SELECT view_name FROM duckdb_views() WHERE NOT internal";
    let views = fixture.run(sql).await.unwrap();
    assert_eq!(views, "pagelayer_dropped_index_ambiguous_index");
}

#[tokio::test]
async fn index_that_a_restart_could_not_bind_is_refused() {
    let mut fixture = Fixture::start(&format!(
        "{SALES_SQL}; CREATE TEMP TYPE lost AS ENUM ('open'); CREATE TABLE orders (state TEXT);
        CREATE TYPE main.status AS ENUM ('new')"
    ))
    .await;
    fixture
        .run("CREATE INDEX a ON orders ((state::status))")
        .await
        .unwrap();
    for (type_name, cause) in [
        ("LOST", "temporary type"),
        ("main.status", "cannot use both"),
    ] {
        let sql = format!("CREATE INDEX b ON orders ((state::{type_name}))");
        let error = fixture.run(&sql).await.unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

/// Trusted SQL creates the indexes that the guard refuses, and leaves their writes in the WAL.
#[tokio::test]
async fn replayed_writes_to_unstable_indexes_are_kept() {
    let fixture = Fixture::start(
        "CREATE TABLE messages AS SELECT id, {'sent_at': TIMESTAMPTZ '2027-01-05 20:00:00Z' + to_days(id::INT)}::VARIANT AS payload
            FROM range(3) t(id);
        SET TimeZone = 'Asia/Tokyo'; CREATE UNIQUE INDEX by_day ON messages ((payload.sent_at::DATE));
        CREATE TABLE address (address STRUCT(city VARCHAR)); CREATE INDEX by_city ON address ((address.city));
        ALTER TABLE address ADD COLUMN city VARCHAR[]; CHECKPOINT;
        DELETE FROM messages WHERE id = 0; INSERT INTO address (address) VALUES ({'city': 'Oslo'})",
    )
    .await;
    let mut fixture = fixture.restart(EngineOptions::default()).await;
    fixture
        .run("DELETE FROM messages WHERE id = 1")
        .await
        .unwrap();
    let mut fixture = restart_and_checkpoint(fixture).await;
    let sql = "SELECT id, (SELECT count(*) FROM address), (SELECT list(index_name) FROM duckdb_indexes()) FROM messages";
    assert_eq!(fixture.run(sql).await.unwrap(), "2,1,[by_day]");
    let result = fixture.run("INSERT INTO messages FROM messages").await;
    assert_eq!(result.unwrap_err().kind, EngineErrorKind::Constraint);
}
