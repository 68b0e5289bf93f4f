//! The index count that replaces `duckdb_indexes()` may report an index too many, never one too few.

use super::*;

/// One table for each way to get a key. Each also has the nullable string column `note`.
const KEYS_SQL: &str = "
    CREATE TABLE only_columns (id INT NOT NULL, note TEXT);
    CREATE TABLE no_key (id INT CHECK (id > 0), note TEXT);
    CREATE TABLE parent (id INT PRIMARY KEY, note TEXT);
    CREATE TABLE child (id INT REFERENCES parent, other INT REFERENCES parent, note TEXT);
    CREATE TABLE recursive (id INT PRIMARY KEY, other INT REFERENCES recursive, note TEXT);
    CREATE TABLE repeated (id INT PRIMARY KEY UNIQUE, other INT, note TEXT DEFAULT ', UNIQUE(id)',
        UNIQUE (id), UNIQUE (id, other), UNIQUE (id, other));
    CREATE TABLE altered (id INT, unused INT, note TEXT); ALTER TABLE altered DROP COLUMN unused;
    ALTER TABLE altered ADD PRIMARY KEY (id); ALTER TABLE altered ADD COLUMN other INT; CHECKPOINT";
const TABLES: [&str; 7] = [
    "only_columns",
    "no_key",
    "parent",
    "child",
    "recursive",
    "repeated",
    "altered",
];

async fn has_indexes(connection: &mut dyn EngineConnection, table: &str) -> bool {
    let reference = TableName::new("freight", "main", table).to_reference();
    let description = connection.describe_table(&reference).await.unwrap();
    description.unwrap().definition.has_indexes
}

async fn check_tables(fixture: &Fixture, expected: bool, state: &str) {
    let mut connection = fixture.engine.connect().await.unwrap();
    for table in TABLES {
        let actual = has_indexes(&mut *connection, table).await;
        assert_eq!(actual, expected, "{table}, {state}");
        let sql = format!("UPDATE {table} SET note = 'text'");
        let analysis = connection.analyze(&sql).await.unwrap().analysis;
        assert!(analysis.needs_checkpoint || !expected, "{table}, {state}");
    }
}

async fn run_for_tables(fixture: &mut Fixture, template: &str) {
    for table in TABLES {
        fixture.run(&template.replace('#', table)).await.unwrap();
    }
}

#[tokio::test]
async fn index_is_reported_from_its_creation_to_the_commit_of_its_removal() {
    let (create, drop) = ("CREATE INDEX #_index ON # (id)", "DROP INDEX #_index");
    let mut fixture = Fixture::start(KEYS_SQL).await;
    check_tables(&fixture, false, "keys only").await;

    fixture.connection.begin().await.unwrap();
    run_for_tables(&mut fixture, create).await;
    check_tables(&fixture, true, "uncommitted CREATE").await;
    fixture.connection.rollback().await.unwrap();
    check_tables(&fixture, false, "CREATE rolled back").await;

    run_for_tables(&mut fixture, create).await;
    let mut fixture = fixture.restart(EngineOptions::default()).await;
    check_tables(&fixture, true, "unbound after a replay").await;
    fixture
        .connection
        .checkpoint(VacuumMode::Run)
        .await
        .unwrap();
    let mut fixture = fixture.restart(EngineOptions::default()).await;
    check_tables(&fixture, true, "unbound after a checkpoint").await;

    for template in [drop, "COMMENT ON INDEX #_index IS 'text'"] {
        fixture.connection.begin().await.unwrap();
        run_for_tables(&mut fixture, template).await;
        check_tables(&fixture, true, template).await;
        fixture.connection.rollback().await.unwrap();
        check_tables(&fixture, true, "rolled back").await;
    }

    run_for_tables(&mut fixture, drop).await;
    check_tables(&fixture, false, "committed DROP").await;
}

/// `duckdb_indexes()` reports the index for table `plain` in this state.
#[tokio::test]
async fn index_stays_with_its_table_during_a_swap_of_names() {
    let mut fixture = Fixture::start(
        "CREATE TABLE indexed (id INT); CREATE INDEX by_id ON indexed (id); CREATE TABLE plain (id INT)",
    )
    .await;
    fixture.connection.begin().await.unwrap();
    for sql in [
        "DROP INDEX by_id",
        "DROP TABLE plain",
        "ALTER TABLE indexed RENAME TO plain",
    ] {
        fixture.run(sql).await.unwrap();
    }
    let mut connection = fixture.engine.connect().await.unwrap();
    assert!(has_indexes(&mut *connection, "indexed").await);
    assert!(!has_indexes(&mut *connection, "plain").await);
    let analysis = connection
        .analyze("DROP INDEX by_id")
        .await
        .unwrap()
        .analysis;
    assert!((analysis.written_tables.iter()).any(|table| table.name == "indexed"));
}

#[tokio::test]
async fn cascade_writes_the_table_of_a_dependent_index() {
    let mut fixture = Fixture::start(
        "CREATE SCHEMA labels; CREATE TYPE labels.status AS ENUM ('open'); CREATE TABLE orders (state TEXT);
        CREATE INDEX by_state ON orders ((state::labels.status))",
    )
    .await;
    for sql in [
        "DROP TYPE labels.status CASCADE",
        "DROP SCHEMA labels CASCADE",
    ] {
        let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
        let expected = [TableName::new("freight", "main", "orders")];
        assert_eq!(analysis.written_tables, expected, "{sql}");
    }
}
