use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::datatypes::DataType;

use super::*;

const SETUP: &str = "CREATE TABLE t (a INTEGER PRIMARY KEY, b VARCHAR); CREATE TABLE \"U\" (a INTEGER); CREATE VIEW v AS FROM u;
    CREATE MACRO m() AS TABLE FROM v; CREATE SEQUENCE s; CREATE TABLE counted (id BIGINT DEFAULT nextval('s'), a INTEGER);
    CREATE TEMPORARY TABLE staging (a INTEGER);
    CREATE MACRO next_id() AS nextval('s'); CREATE MACRO rows_of(name) AS TABLE FROM query_table(name);
    CREATE TABLE parent (a INTEGER PRIMARY KEY); CREATE TABLE checked (a INTEGER CHECK (a < next_id())); CREATE TABLE child (a INTEGER REFERENCES parent (a));
    CREATE TABLE audited (a INTEGER); CREATE INDEX by_a ON audited (a);
    CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH STATEMENT INSERT INTO counted (a) FROM v;
    CREATE SCHEMA labels; CREATE TYPE labels.mood AS ENUM ('ok'); CREATE TABLE labels.names (a INTEGER);
    CREATE MACRO labels.twice(x) AS 2 * x; CREATE TABLE moods (mood labels.mood);
    CREATE SEQUENCE owned; CREATE TABLE owner (a INTEGER); ALTER SEQUENCE owned OWNED BY owner;
    CREATE TABLE borrower (a INTEGER DEFAULT nextval('owned'))";

fn summarize(analysis: &StatementAnalysis) -> String {
    let join = |tables: &[TableName]| {
        Vec::from_iter(tables.iter().map(|table| table.name.as_str())).join(",")
    };
    let flags = [
        (analysis.writes_unknown_tables, " writes_unknown"),
        (analysis.reads_unknown_tables, " reads_unknown"),
        (analysis.writes_database, " durable"),
        (analysis.uses_temporary_objects, " temporary"),
        (analysis.uses_sequences, " sequence"),
        (analysis.returns_rows, " rows"),
    ];
    let flags: String = flags
        .iter()
        .filter(|(is_set, _)| *is_set)
        .map(|(_, name)| *name)
        .collect();
    format!(
        "{:?} [{}] [{}]{flags}",
        analysis.kind,
        join(&analysis.written_tables),
        join(&analysis.read_tables)
    )
}

#[tokio::test]
async fn analysis_names_the_tables_and_effects() {
    let mut fixture = Fixture::start(SETUP).await;
    let mut failures = Vec::new();
    for (sql, expected) in [
        ("FROM m() WHERE false", "Query [] [u] rows"),
        (
            "SELECT (SELECT max(a) FROM v) + 'inf'::DOUBLE + 1e999",
            "Query [] [u] rows",
        ),
        ("SELECT nextval('s')", "Query [] [] durable sequence rows"),
        ("FROM duckdb_tables()", "Query [] [] reads_unknown rows"),
        (
            "INSERT INTO u VALUES (1) RETURNING a",
            "Insert [u] [] durable rows",
        ),
        ("INSERT INTO t SELECT ?, ?", "Insert [t] [] durable"),
        (
            "INSERT INTO t SELECT $a, $b FROM v",
            "Insert [t] [u] durable",
        ),
        (
            "INSERT INTO counted (a) VALUES (1)",
            "Insert [counted] [] durable sequence",
        ),
        (
            "INSERT INTO staging FROM v",
            "Insert [staging] [u] temporary",
        ),
        (
            "INSERT OR REPLACE INTO t VALUES (1, 'x')",
            "Modify [t] [t] durable",
        ),
        (
            "MERGE INTO t USING staging USING (a) WHEN MATCHED THEN DELETE",
            "Modify [t] [t,staging] durable temporary",
        ),
        (
            "INSERT INTO t VALUES (1, 'a'), (-2, NULL), ((FROM v), 'c'), (4, 'd')",
            "Insert [t] [u] durable",
        ),
        (
            "INSERT INTO t VALUES (1, 'a'), (2, 'b') ON CONFLICT DO NOTHING RETURNING a",
            "Modify [t] [t] durable rows",
        ),
        (
            "INSERT INTO t SELECT ?, ? AS as ON CONFLICT DO NOTHING",
            "Modify [t] [t] durable",
        ),
        (
            "INSERT INTO t SELECT ?, ? AS distinct RETURNING a",
            "Insert [t] [] durable rows",
        ),
        ("TRUNCATE u", "Modify [u] [u] durable"),
        (
            "WITH gone AS (DELETE FROM u RETURNING a) FROM gone",
            "Modify [u] [u] durable rows",
        ),
        (
            "CREATE OR REPLACE TABLE u AS FROM v",
            "CreateTableAs [u] [u] durable",
        ),
        (
            "CREATE TEMPORARY TABLE copy (a INTEGER)",
            "Definition [copy] [] temporary",
        ),
        ("ALTER TABLE u RENAME TO w", "Definition [u,w] [] durable"),
        (
            "ALTER TABLE u ADD COLUMN c TIMESTAMP DEFAULT now()",
            "Definition [u] [] durable",
        ),
        (
            "ALTER TABLE u ADD PRIMARY KEY (a)",
            "Definition [u] [u] durable",
        ),
        ("CREATE INDEX i ON u (a)", "Definition [u] [u] durable"),
        ("DROP TABLE u", "Definition [u] [] durable"),
        (
            "DROP TABLE IF EXISTS missing",
            "Definition [missing] [] durable",
        ),
        ("CREATE SCHEMA other", "Definition [] [] durable"),
        (
            "DROP SCHEMA IF EXISTS other CASCADE",
            "Definition [] [] durable",
        ),
        ("SET VARIABLE x = (SELECT max(a) FROM v)", "Session [] [u]"),
        (
            "DROP TABLE IF EXISTS labels.missing CASCADE",
            "Definition [missing] [] durable",
        ),
        (
            "ALTER TABLE IF EXISTS missing RENAME TO w",
            "Definition [missing,w] [] durable",
        ),
        (
            "DROP SCHEMA labels CASCADE",
            "Definition [names,moods] [] durable",
        ),
        (
            "DROP TYPE labels.mood CASCADE",
            "Definition [moods] [] durable",
        ),
        ("DROP TABLE u CASCADE", "Definition [audited,u] [] durable"),
        (
            "DROP TABLE owner CASCADE",
            "Definition [borrower,owner] [] durable",
        ),
        ("DROP TABLE child", "Definition [child,parent] [] durable"),
        ("DROP INDEX by_a", "Definition [audited] [] durable"),
        ("DROP INDEX IF EXISTS missing", "Definition [] [] durable"),
        (
            "DROP TRIGGER audit ON audited",
            "Definition [audited] [] durable",
        ),
        (
            "CREATE TRIGGER g AFTER DELETE ON t FOR EACH STATEMENT DELETE FROM u",
            "Definition [t] [t,u] durable",
        ),
        (
            "CREATE TABLE other (a INTEGER REFERENCES parent (a))",
            "Definition [other,parent] [] durable",
        ),
        (
            "INSERT INTO child VALUES (1)",
            "Insert [child] [parent] durable",
        ),
        (
            "DELETE FROM parent",
            "Modify [parent] [child,parent] durable",
        ),
        (
            "INSERT INTO checked VALUES (1)",
            "Insert [checked] [] durable sequence",
        ),
        (
            "INSERT INTO audited VALUES (1)",
            "Insert [audited,counted] [u] durable sequence",
        ),
        (
            "INSERT INTO audited SELECT ?",
            "Modify [audited,counted] [u] durable sequence",
        ),
        (
            "ALTER TABLE u ALTER a TYPE BIGINT USING next_id()",
            "Definition [u] [] durable sequence",
        ),
        (
            "ALTER TABLE u ADD COLUMN c BIGINT DEFAULT next_id()",
            "Definition [u] [] durable sequence",
        ),
        (
            "SELECT (SELECT max(a) FROM v) + ? + ?, ?",
            "Query [] [u] rows",
        ),
        (
            "SELECT next_id() + ?, ?",
            "Query [] [] durable sequence rows",
        ),
        (
            "WITH gone AS (DELETE FROM u RETURNING a), SELECT ? FROM gone",
            "Modify [u] [u] durable rows",
        ),
        ("PIVOT t ON b IN (SELECT a FROM m())", "Query [] [t,u] rows"),
        (
            "CREATE TABLE wide AS PIVOT t ON b",
            "CreateTableAs [wide] [t] durable",
        ),
        (
            "INSERT INTO u SELECT x FROM (PIVOT t ON b)",
            "Insert [u] [t] durable",
        ),
        (
            "UPDATE u SET a = (SELECT x FROM (PIVOT query_table('main.t') ON b))",
            "Modify [u] [t,u] durable",
        ),
        (
            "FROM query('FROM v'), query_table(['t'])",
            "Query [] [t,u] rows",
        ),
        ("FROM query_table(?)", "Query [] [u] reads_unknown rows"),
        ("DESCRIBE t", "Query [] [] reads_unknown rows"),
        ("EXPLAIN INSERT INTO t (a) FROM v", "Query [] [t,u] rows"),
        ("FROM rows_of('t')", "Query [] [t] reads_unknown rows"),
        ("BEGIN TRANSACTION", "Begin [] []"),
        ("END", "Commit [] []"),
        ("ABORT", "Rollback [] []"),
    ] {
        let actual = fixture
            .connection
            .analyze(sql)
            .await
            .map(|statement| summarize(&statement.analysis));
        if actual.as_deref() != Ok(expected) {
            failures.push(format!("{sql}: {actual:?}, expected {expected}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert_eq!(
        fixture
            .run("SELECT nextval('s'), (SELECT count(*) FROM u)")
            .await
            .unwrap(),
        "1,0"
    );
}

#[tokio::test]
async fn scripts_split_into_statements_that_run_alone() {
    let mut fixture = Fixture::start(SETUP).await;
    let script = "-- first\nINSERT INTO t VALUES (1, ';é'); ;\nALTER TABLE t ADD COLUMN c TIMESTAMP DEFAULT now();\n PIVOT t ON b; SELECT\u{a0}b FROM t -- end";
    let statements = fixture.connection.split(script).await.unwrap();
    assert_eq!(statements.len(), 4, "{statements:?}");
    let mut rows = String::new();
    for ScriptStatement { sql: statement, .. } in statements {
        rows = fixture
            .run(&statement)
            .await
            .unwrap_or_else(|error| panic!("{statement}: {error}"));
    }
    assert_eq!(rows, ";é");
    assert_eq!(
        fixture.run("SELECT 1; SELECT 2").await.unwrap_err().kind,
        EngineErrorKind::Invalid
    );
}

#[tokio::test]
async fn statements_run_once_for_each_parameter_row() {
    let mut fixture = Fixture::start(SETUP).await;
    let analyzed = fixture
        .connection
        .analyze("INSERT INTO t VALUES (?, ?) RETURNING b")
        .await
        .unwrap();
    let get_types = |schema: &arrow::datatypes::Schema| {
        Vec::from_iter(
            schema
                .fields()
                .iter()
                .map(|field| field.data_type().clone()),
        )
    };
    assert_eq!(
        get_types(&analyzed.parameter_schema),
        [DataType::Int32, DataType::Utf8]
    );
    assert_eq!(get_types(&analyzed.result_schema), [DataType::Utf8]);
    assert_eq!(
        get_types(
            &fixture
                .connection
                .analyze("SELECT ?")
                .await
                .unwrap()
                .parameter_schema
        ),
        [DataType::Null]
    );

    let parameters = RecordBatch::try_from_iter([
        ("0", Arc::new(Int64Array::from(vec![1, 2])) as ArrayRef),
        ("1", Arc::new(StringArray::from(vec![Some("it's"), None]))),
    ])
    .unwrap();
    let execution = fixture
        .connection
        .execute("INSERT INTO t VALUES (?, ?)", Some(parameters.clone()))
        .await
        .unwrap();
    assert_eq!(
        (execution.changed_row_count, execution.result_schema),
        (2, None)
    );
    let keys = parameters.project(&[0]).unwrap();
    assert_eq!(
        fixture
            .run_with_parameters("FROM t WHERE a = $key", Some(keys))
            .await
            .unwrap(),
        "1,it's;2,"
    );
    assert_eq!(
        fixture.run("SELECT ?").await.unwrap_err().kind,
        EngineErrorKind::Invalid
    );
}

#[tokio::test]
async fn a_write_is_complete_before_its_rows_are_fetched() {
    let mut fixture = Fixture::start(SETUP).await;
    let execution = fixture
        .connection
        .execute("INSERT INTO u FROM range(100000) RETURNING a", None)
        .await
        .unwrap();
    assert_eq!(execution.changed_row_count, 100_000);
    assert_eq!(
        fixture.run("SELECT count(*) FROM u").await.unwrap(),
        "100000"
    );
}

#[tokio::test]
async fn analysis_names_the_defined_objects() {
    let mut fixture = Fixture::start(SETUP).await;
    for (sql, expected) in [
        ("CREATE VIEW w AS FROM t", "View main.w"),
        (
            "CREATE MACRO labels.thrice(x) AS 3 * x",
            "Macro labels.thrice",
        ),
        ("DROP SEQUENCE IF EXISTS missing", "Sequence main.missing"),
        (
            "DROP SCHEMA labels CASCADE",
            "Schema labels.,Macro labels.twice,Type labels.mood",
        ),
    ] {
        let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
        let objects = (analysis.defined_objects.iter())
            .map(|(object_type, name)| format!("{object_type:?} {name}"));
        assert_eq!(Vec::from_iter(objects).join(","), expected, "{sql}");
    }
}

#[tokio::test]
async fn a_missing_table_has_a_name_in_each_schema_of_the_search_path() {
    let mut fixture = Fixture::start(SETUP).await;
    fixture.run("USE labels").await.unwrap();
    for sql in [
        "DROP TABLE IF EXISTS missing",
        "DROP VIEW IF EXISTS freight.missing",
    ] {
        let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
        let expected =
            ["labels", "main"].map(|schema| TableName::new("freight", schema, "missing"));
        assert_eq!(analysis.written_tables, expected, "{sql}");
    }
}

#[tokio::test]
async fn a_sequence_that_the_binder_advances_is_reported_and_harmless() {
    let mut fixture = Fixture::start(SETUP).await;
    fixture
        .run("CREATE VIEW draft AS FROM unnest([next_id()])")
        .await
        .unwrap();
    fixture
        .run("ALTER VIEW draft RENAME TO growing")
        .await
        .unwrap();
    for sql in [
        "FROM unnest([nextval('s')])",
        "FROM range(setval('s', 5))",
        "FROM growing",
        "FROM rows_of('grow' || 'ing')",
        "FROM query('FROM growing')",
        "EXPLAIN FROM growing",
        "DESCRIBE FROM unnest([next_id()])",
        "CREATE OR REPLACE TEMPORARY VIEW local_view AS FROM growing",
    ] {
        let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
        assert!(analysis.uses_sequences && analysis.writes_database, "{sql}");
        fixture.run(sql).await.unwrap();
        fixture.connection.begin().await.unwrap();
        fixture.run(sql).await.unwrap();
        fixture.connection.commit().await.unwrap();
    }
}

#[tokio::test]
async fn split_classifies_statements_that_do_not_bind_yet() {
    let mut fixture = Fixture::start(SETUP).await;
    let script = "START TRANSACTION; /* use */ UPDATE missing SET temp = 1; -- note\nuse missing; CREATE TABLE temp (a INTEGER); CREATE OR REPLACE TEMPORARY VIEW w AS FROM missing; RESET TimeZone; END";
    let statements = fixture.connection.split(script).await.unwrap();
    let actual = statements
        .iter()
        .map(|statement| (statement.control_kind, statement.creates_session_state));
    let (begin, commit) = (Some(StatementKind::Begin), Some(StatementKind::Commit));
    assert_eq!(
        Vec::from_iter(actual),
        [
            (begin, false),
            (None, false),
            (None, true),
            (None, false),
            (None, true),
            (None, true),
            (commit, false)
        ]
    );
}

#[tokio::test]
async fn a_kept_analysis_follows_the_catalog_that_the_connection_sees() {
    async fn get_targets(fixture: &mut Fixture) -> String {
        let statement = fixture
            .connection
            .analyze("INSERT INTO u VALUES (-1)")
            .await
            .unwrap();
        Vec::from_iter(
            statement
                .analysis
                .written_tables
                .iter()
                .map(ToString::to_string),
        )
        .join(",")
    }
    let mut fixture = Fixture::start(SETUP).await;
    let mut other = fixture.engine.connect().await.unwrap();
    other.begin().await.unwrap();
    other
        .execute(
            "CREATE TRIGGER g AFTER INSERT ON u FOR EACH STATEMENT DELETE FROM t",
            None,
        )
        .await
        .unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.u");
    fixture.connection.begin().await.unwrap();
    other.commit().await.unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.u");
    fixture.connection.rollback().await.unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.t,main.u");
    fixture.connection.begin().await.unwrap();
    fixture.run("DROP TRIGGER g ON u").await.unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.u");
    fixture.connection.rollback().await.unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.t,main.u");
    other
        .execute_trusted(
            "CREATE TABLE labels.u (a INTEGER); DROP TRIGGER g ON u",
            None,
        )
        .await
        .unwrap();
    assert_eq!(get_targets(&mut fixture).await, "main.u");
    fixture.run("USE labels").await.unwrap();
    assert_eq!(get_targets(&mut fixture).await, "labels.u");
}

#[tokio::test]
async fn a_statement_without_a_plan_hides_no_table() {
    let mut fixture = Fixture::start(
        "CREATE TABLE \"pay-roll\" (a INTEGER); CREATE TABLE t (a INTEGER); CREATE SCHEMA audit; CREATE TABLE audit.t (a INTEGER);
         CREATE TRIGGER g AFTER UPDATE ON main.t FOR EACH STATEMENT DELETE FROM audit.t",
    )
    .await;
    let sql = "PIVOT query_table('main.pay-roll') ON a";
    let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
    assert_eq!(summarize(&analysis), "Query [] [pay-roll] rows");
    for sql in [
        "ALTER TABLE \"pay-roll\" SET (partition_max_rows = 9)",
        "ALTER TABLE \"pay-roll\" RENAME TO wages",
    ] {
        fixture.run(sql).await.unwrap();
    }
    let statement = fixture
        .connection
        .analyze("PIVOT wages ON a")
        .await
        .unwrap();
    assert_eq!(summarize(&statement.analysis), "Query [] [wages] rows");
    let sql = "UPDATE main.t SET a = 1 WHERE ? = ?";
    let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
    let written_table = TableName::new("freight", "audit", "t");
    assert!(
        analysis.written_tables.contains(&written_table),
        "{analysis:?}"
    );
}
