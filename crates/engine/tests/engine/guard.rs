use super::*;

const SETUP: &str = "CREATE SCHEMA __pagelayer; CREATE TABLE __pagelayer.progress (position BIGINT PRIMARY KEY);
    INSERT INTO __pagelayer.progress VALUES (1); CREATE TABLE t (a INTEGER, b VARCHAR); INSERT INTO t VALUES (1, 'x')";

/// `sql`, and its forms without a plan: beside a PIVOT, and beside a parameter of an undetermined type.
fn list_forms(sql: &str) -> Vec<String> {
    let mut forms = vec![sql.to_owned()];
    let verb = sql.split(' ').next().unwrap_or_default();
    if ["FROM", "SELECT", "INSERT", "UPDATE", "DELETE"].contains(&verb)
        && !sql.contains('?')
        && sql != "UPDATE EXTENSIONS"
    {
        forms.push(format!(
            "WITH unplanned AS (PIVOT (SELECT 1 AS a) ON a) {sql}"
        ));
    }
    if ["FROM", "SELECT", "DESCRIBE"].contains(&verb) && !sql.contains('?') {
        forms.push(format!("SELECT ?, * FROM ({sql})"));
    }
    forms
}

async fn assert_denied(fixture: &mut Fixture, statements: &[&str]) {
    let mut failures = Vec::new();
    for statement in statements.iter().flat_map(|sql| list_forms(sql)) {
        let sql = statement.replace("DIRECTORY", fixture.directory.path().to_str().unwrap());
        match fixture.run(&sql).await {
            Err(error) if error.kind == EngineErrorKind::Denied => {}
            other => failures.push(format!("{sql}: {other:?}")),
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn files_are_unreachable() {
    let mut fixture = Fixture::start(SETUP).await;
    std::fs::write(fixture.get_path("spill/rows.csv"), "secret\n1\n").unwrap();
    assert_denied(
        &mut fixture,
        &[
            "FROM read_blob('DIRECTORY/freight.duckdb')",
            "FROM system.main.READ_TEXT /* comment */ ('DIRECTORY/freight.duckdb.wal')",
            "FROM \"read_blob\"('DIRECTORY/freight.duckdb')",
            "DESCRIBE FROM read_csv('DIRECTORY/spill/rows.csv')",
            "FROM 'DIRECTORY/spill/rows.csv'",
            "FROM \"DIRECTORY/freight.duckdb\"",
            "DESCRIBE 'DIRECTORY/spill/rows.csv'",
            "FROM query_table('\"DIRECTORY/spill/rows.csv\"')",
            "FROM glob('DIRECTORY/spill/*')",
            "FROM query('FROM read_' || 'blob(''DIRECTORY/freight.duckdb'')')",
            "FROM json_execute_serialized_sql(json_serialize_sql('SELECT 1'))",
            "SELECT json_serialize_plan('FROM read_csv(''DIRECTORY/spill/rows.csv'')')",
            "SELECT 'FROM t'.json_serialize_plan()",
            "CREATE MACRO leak(path) AS TABLE FROM read_blob(path)",
            "CREATE VIEW leak AS FROM read_csv('DIRECTORY/spill/rows.csv')",
            "SET VARIABLE leak = (SELECT content FROM read_blob('DIRECTORY/freight.duckdb'))",
            "PIVOT read_csv('DIRECTORY/spill/rows.csv') ON secret",
            "FROM pagelayer_input(0)",
"DESCRIBE FROM query('FROM read_csv(''DIRECTORY/spill/rows.csv'')')",
"WITH c AS (COPY t TO 'DIRECTORY/spill/out.csv') SELECT ?",
"CREATE TABLE wide AS WITH c AS MATERIALIZED (COPY t TO 'DIRECTORY/spill/out.csv') PIVOT t ON b",
"CREATE TRIGGER g AFTER INSERT ON t FOR EACH STATEMENT WITH c AS (COPY t TO 'DIRECTORY/spill/out.csv') DELETE FROM t",
"EXPLAIN COPY (PIVOT t ON b) TO 'DIRECTORY/spill/out.csv'",
            "COPY t TO 'DIRECTORY/freight.duckdb.wal'",
            "COPY (PIVOT t ON b) TO 'DIRECTORY/spill/out.csv'",
            "COPY t FROM 'DIRECTORY/spill/rows.csv'",
            "EXPLAIN ANALYZE COPY t TO 'DIRECTORY/spill/out.csv'",
            "EXPLAIN (ANALYZE, FORMAT json) COPY t TO 'DIRECTORY/spill/out.csv'",
            "EXPORT DATABASE 'DIRECTORY/spill/export'",
            "IMPORT DATABASE 'DIRECTORY/spill'",
            "PREPARE leak AS COPY t TO 'DIRECTORY/spill/out.csv'",
            "WITH c AS (COPY main.as TO 'DIRECTORY/spill/out.csv') PIVOT t ON b",
            "WITH c AS (COPY main.distinct TO 'DIRECTORY/spill/out.csv') PIVOT t ON b",
            "EXECUTE leak",
            "CREATE SECRET (TYPE http)",
            "CREATE OR REPLACE PERSISTENT SECRET s (TYPE http)",
            "FROM duckdb_secrets()",
        ],
    )
    .await;
    for space in [
        '\u{a0}', '\u{2003}', '\u{200b}', '\u{2060}', '\u{3000}', '\u{feff}',
    ] {
        let sql = format!(
            "DESCRIBE FROM read_csv {space}('{}')",
            fixture.get_path("spill/rows.csv").display()
        );
        assert!(fixture.run(&sql).await.is_err(), "{sql}");
    }
    for name in [
        "U&\"read_cs\\0076\"",
        "'read_csv'",
        "E'read_cs\\x76'",
        "$$read_csv$$",
        "`read_csv`",
    ] {
        let sql = format!(
            "DESCRIBE FROM {name}('{}')",
            fixture.get_path("spill/rows.csv").display()
        );
        assert!(fixture.run(&sql).await.is_err(), "{sql}");
    }
    assert_eq!(
        std::fs::read_dir(fixture.get_path("spill"))
            .unwrap()
            .count(),
        1
    );
}

#[tokio::test]
async fn the_instance_cannot_be_reconfigured_or_checkpointed() {
    let mut fixture = Fixture::start(SETUP).await;
    assert_denied(
        &mut fixture,
        &[
            "ATTACH ':memory:' AS other",
            "DETACH freight",
            "INSTALL httpfs",
            "LOAD json",
            "UPDATE EXTENSIONS",
            "CHECKPOINT",
            "FORCE CHECKPOINT",
            "CALL checkpoint()",
            "FROM force_checkpoint()",
            "INSERT INTO t SELECT 1, 'x' FROM checkpoint()",
            "EXPLAIN ANALYZE FROM checkpoint()",
            "PRAGMA force_checkpoint",
            "PRAGMA enable_checkpoint_on_shutdown",
            "PRAGMA enable_profiling",
            "PRAGMA threads = 1",
            "SET checkpoint_threshold = '1KB'",
            "RESET checkpoint_threshold",
            "SET GLOBAL TimeZone = 'Asia/Tokyo'",
            "SET log_query_path = 'DIRECTORY/spill/log'",
            "CALL enable_logging()",
            "SELECT write_log('text')",
        ],
    )
    .await;
    assert!(fixture.get_path("freight.duckdb.wal").exists());
}

#[tokio::test]
async fn macros_of_an_imported_database_do_not_bypass_the_guard() {
    let mut fixture = Fixture::start(
        "CREATE MACRO run(text) AS TABLE FROM query(text); CREATE VIEW flush AS FROM checkpoint()",
    )
    .await;
    assert_denied(
        &mut fixture,
        &[
            "FROM run('FROM checkpoint()')",
            "DESCRIBE FROM run('FROM checkpoint()')",
            "FROM flush",
            "PIVOT flush ON success",
            "SELECT ? FROM flush",
            "FROM query_table(?)",
        ],
    )
    .await;
    fixture.run("DROP VIEW flush").await.unwrap();
    fixture
        .run("PIVOT (SELECT 1 AS flush) ON flush")
        .await
        .unwrap();
}

#[tokio::test]
async fn protected_tables_are_read_only() {
    let mut fixture = Fixture::start(SETUP).await;
    assert_denied(&mut fixture, &[
        "INSERT INTO __pagelayer.progress VALUES (2)",
        "UPDATE freight.\"__PAGELAYER\".progress SET position = 5",
        "TRUNCATE __pagelayer.progress",
        "DELETE FROM `__pagelayer`.progress",
        "WITH gone AS (DELETE FROM __pagelayer.progress RETURNING *) FROM gone",
        "WITH gone AS (DELETE FROM __pagelayer.progress RETURNING *) PIVOT t ON b",
        "EXPLAIN ANALYZE DELETE FROM __pagelayer.progress",
"EXPLAIN WITH gone AS (DELETE FROM t RETURNING *) PIVOT gone ON b",
"WITH gone AS (TRUNCATE __pagelayer.progress) SELECT ?",
        "WITH gone AS (WITH materialized(a) AS (SELECT 1) DELETE FROM __pagelayer.progress RETURNING *) PIVOT t ON b",
        "WITH gone AS (WITH a AS NOT MATERIALIZED (SELECT 1), DELETE FROM __pagelayer.progress) PIVOT t ON b",
"WITH forged AS (INSERT INTO __pagelayer.progress VALUES (2) RETURNING *) PIVOT t ON b",
        "ALTER TABLE __pagelayer.progress ADD COLUMN c TIMESTAMP DEFAULT now()",
        "DROP SCHEMA __pagelayer CASCADE",
        "CREATE TABLE __pagelayer.other (a INTEGER)",
        "CREATE TABLE child (a BIGINT REFERENCES __pagelayer.progress (position))",
        "CREATE INDEX i ON __pagelayer.progress (position)",
        "CREATE TRIGGER g AFTER INSERT ON t FOR EACH STATEMENT DELETE FROM __pagelayer.progress",
        "USE __pagelayer",
        "SET search_path = 'main,__page' || 'layer'",
    ]).await;
    let reference = TableName::new("freight", PROTECTED_SCHEMA, "progress").to_reference();
    assert_eq!(
        fixture
            .connection
            .describe_table(&reference)
            .await
            .unwrap_err()
            .kind,
        EngineErrorKind::Denied
    );
    let schema = fixture.describe("t").await.schema;
    let error = fixture
        .connection
        .create_table(&reference, schema, CreateMode::Replace)
        .await
        .unwrap_err();
    assert_eq!(error.kind, EngineErrorKind::Denied);
    assert_eq!(fixture.run("FROM __pagelayer.progress").await.unwrap(), "1");
}

#[tokio::test]
async fn ordinary_sql_is_allowed() {
    let mut fixture = Fixture::start(SETUP).await;
    for sql in [
        "CREATE TABLE checkpoint (query VARCHAR)",
        "INSERT INTO checkpoint (query) VALUES ('read_csv(''x'')'), ('__pagelayer'), ('no\u{a0}break')",
        "WITH query (a) AS (SELECT 1) SELECT a FROM query WHERE 'x' GLOB ('*')",
        "CREATE INDEX i ON checkpoint (query)",
        "DROP INDEX i",
        "SELECT 'NaN'::DOUBLE, 1e308 * 10, $$it's$$",
        "CREATE SEQUENCE s",
        "CREATE TYPE mood AS ENUM ('sad', 'ok')",
        "CREATE MACRO twice(x) AS x * 2",
        "CREATE OR REPLACE TEMPORARY VIEW v AS FROM t",
        "ALTER TABLE t ADD COLUMN c TIMESTAMP DEFAULT now()",
        "COMMENT ON TABLE t IS 'text'",
        "ANALYZE",
        "PIVOT t ON b USING sum(a)",
        "CREATE TABLE wide AS PIVOT t ON b USING sum(a)",
        "EXPLAIN PIVOT t ON b",
        "SET VARIABLE total = (SELECT x FROM (PIVOT t ON b USING sum(a)))",
        "FROM query('FROM t'), query($$SELECT 'it'$$)",
        "CREATE MACRO increment(copy) AS (copy + 1)",
        "SET TimeZone = 'Asia/' || 'Dubai'",
        "SUMMARIZE t",
        "DESCRIBE t",
        "SHOW ALL TABLES",
        "FROM information_schema.columns",
        "PRAGMA table_info('t')",
        "CALL range(3)",
        "EXPLAIN DELETE FROM t",
        "EXPLAIN ANALYZE FROM t",
        "EXPLAIN (FORMAT json) FROM t",
        "SET VARIABLE v = (SELECT max(a) FROM t)",
        "USE main",
        "SET TimeZone = 'Asia/Tokyo'",
    ] {
        fixture
            .run(sql)
            .await
            .unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    assert_eq!(
        fixture
            .run("SELECT current_setting('TimeZone')")
            .await
            .unwrap(),
        "Asia/Tokyo"
    );
    fixture.run("RESET TimeZone").await.unwrap();
    fixture.run("SET TimeZone = 'Europe/Oslo'").await.unwrap();
    fixture.connection = fixture.engine.connect().await.unwrap();
    assert_eq!(
        fixture
            .run("SELECT current_setting('TimeZone')")
            .await
            .unwrap(),
        "UTC"
    );
}

#[tokio::test]
async fn a_setting_gets_the_value_that_was_checked() {
    let mut fixture = Fixture::start(SETUP).await;
    for _ in 0..60 {
        let sql = "SET schema = if(random() < 0.5, 'main', '__page' || 'layer')";
        if let Err(error) = fixture.run(sql).await {
            assert_eq!(error.kind, EngineErrorKind::Denied);
        }
        assert_eq!(
            fixture.run("SELECT current_schema()").await.unwrap(),
            "main"
        );
    }
}

#[tokio::test]
async fn an_index_may_not_keep_a_pointer_to_its_connection() {
    let mut fixture = Fixture::start("CREATE TABLE routes (stops INTEGER[])").await;
    for expression in [
        "list_sort(stops)[1]",
        "array_sort(stops)[1]",
        "list_grade_up(stops)[1]",
    ] {
        let sql = format!("CREATE INDEX i ON routes (({expression}))");
        let error = fixture.run(&sql).await.unwrap_err();
        assert!(error.message.starts_with("an index cannot call"), "{error}");
    }
    fixture
        .run("CREATE INDEX i ON routes ((stops[1]))")
        .await
        .unwrap();
}

#[tokio::test]
async fn indexes_and_generated_columns_cannot_reach_a_macro() {
    let mut fixture = Fixture::start(
        "CREATE SCHEMA ops; CREATE MACRO ops.scale(x) AS x * 20; CREATE MACRO ops.sign(x) AS 7;
         CREATE TABLE t (id BIGINT, name VARCHAR, ids BIGINT[])",
    )
    .await;
    for sql in [
        "SET search_path = 'ops,main'",
        "CREATE INDEX i ON main.t ((abs(id)), (name || ', ''x'))",
        "CREATE TABLE u (ids BIGINT[], total AS (list_sum(ids)), id BIGINT DEFAULT scale(1) CHECK (scale(id) > 0))",
        "CREATE MACRO add(a, b) AS a + b",
        "CREATE MACRO abs(x) AS TABLE SELECT x",
        "RESET search_path",
    ] {
        fixture.run(sql).await.unwrap();
    }
    for (sql, expected_message) in [
        ("CREATE INDEX j ON t ((ops.scale(id)))", "call scale()"),
        ("CREATE INDEX j ON t (id, (id.sign()))", "call sign()"),
        (
            "CREATE TABLE v (a INT, b AS (1 + ops.scale(a)))",
            "call scale()",
        ),
        ("CREATE TABLE v (a INT, b AS (sign(a)))", "call sign()"),
        ("CREATE MACRO ABS(x) AS 1", "of table t"),
        ("CREATE TEMP MACRO \"||\"(a, b) AS a", "of table t"),
        ("CREATE MACRO ops.list_aggr(a, b) AS 1", "of table u"),
    ] {
        let error = fixture.run(sql).await.unwrap_err();
        assert!(error.message.contains(expected_message), "{sql}: {error}");
    }
}

#[tokio::test]
async fn table_list_is_computed_once_a_macro_shadows_list_value() {
    let mut fixture = Fixture::start("CREATE TABLE c (id INT); CREATE TABLE cc (id INT)").await;
    let sql = "FROM (PIVOT (SELECT 1 AS a, 'x' AS b) ON b USING sum(a)), query_table(['c'])";
    for is_computed in [false, true] {
        let analysis = fixture.connection.analyze(sql).await.unwrap().analysis;
        assert_eq!(analysis.reads_unknown_tables, is_computed);
        fixture
            .run("CREATE OR REPLACE MACRO list_value(x) AS x || x")
            .await
            .unwrap();
    }
}
