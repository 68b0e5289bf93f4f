use arrow::array::*;

use super::*;

fn create_batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).unwrap()
}

fn create_strings(values: &[Option<&str>]) -> ArrayRef {
    Arc::new(StringArray::from(values.to_vec()))
}

#[tokio::test]
async fn only_plain_tables_support_the_append_path() {
    let mut fixture = Fixture::start("CREATE SEQUENCE s; CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE parent (a INTEGER PRIMARY KEY); CREATE VIEW v AS FROM parent").await;
    for (columns, expected) in [
        (
            "a INTEGER NOT NULL, b VARCHAR COLLATE nocase, c mood DEFAULT 'ok'",
            true,
        ),
        (
            "a INTEGER DEFAULT -1, b DATE DEFAULT DATE '2020-01-01', c BOOLEAN DEFAULT true, d INTEGER[] DEFAULT [1]",
            true,
        ),
        ("a UNION (b INTEGER)", false),
        ("a INTEGER UNIQUE", false),
        ("a INTEGER CHECK (a > 0)", false),
        ("a INTEGER REFERENCES parent (a)", false),
        ("a INTEGER, b INTEGER AS (a + 1)", false),
        ("a BIGINT DEFAULT nextval('s')", false),
        ("a TIMESTAMPTZ DEFAULT now()", false),
        ("a DATE DEFAULT current_date", false),
    ] {
        fixture.run("DROP TABLE IF EXISTS t").await.unwrap();
        fixture
            .run(&format!("CREATE TABLE t ({columns})"))
            .await
            .unwrap();
        assert_eq!(
            fixture
                .describe("T")
                .await
                .definition
                .supports_append_path(),
            expected,
            "{columns}"
        );
    }
    for sql in [
        "CREATE INDEX i ON plain (a)",
        "CREATE TRIGGER g AFTER INSERT ON plain FOR EACH STATEMENT INSERT INTO parent VALUES (1)",
    ] {
        fixture
            .run("CREATE OR REPLACE TABLE plain (a INTEGER)")
            .await
            .unwrap();
        fixture.run(sql).await.unwrap();
        assert!(
            !fixture
                .describe("plain")
                .await
                .definition
                .supports_append_path(),
            "{sql}"
        );
    }
    for reference in [
        TableReference::unqualified("v"),
        TableName::new("freight", "missing", "t").to_reference(),
    ] {
        assert_eq!(
            fixture.connection.describe_table(&reference).await,
            Ok(None)
        );
    }
}

#[tokio::test]
async fn casts_match_columns_by_name_and_fill_in_defaults() {
    let mut fixture = Fixture::start("CREATE TABLE t (id INTEGER NOT NULL, \"Day \"\"1\"\"\" DATE, note VARCHAR DEFAULT 'none', flag BOOLEAN)").await;
    let table = fixture.describe("t").await;
    let batch = create_batch([
        ("day \"1\"", create_strings(&[Some("2027-01-08"), None])),
        ("ID", Arc::new(Int64Array::from(vec![1, 2]))),
    ]);
    let cast_batch = fixture
        .engine
        .cast_batch(&table, None, batch.clone())
        .await
        .unwrap();
    assert_eq!(cast_batch.schema(), table.schema);
    assert_eq!(
        fixture
            .connection
            .append(
                &table.definition.name,
                vec![cast_batch.clone(), cast_batch.slice(1, 1)]
            )
            .await,
        Ok(3)
    );
    assert_eq!(
        fixture
            .connection
            .append(&table.definition.name, vec![batch.slice(0, 1)])
            .await,
        Ok(1)
    );
    assert_eq!(
        fixture.run("FROM t").await.unwrap(),
        "1,2027-01-08,none,;2,,none,;2,,none,;1,2027-01-08,none,"
    );

    // Matching types need no engine.
    fixture.engine.kill();
    fixture.engine.wait_for_exit().await;
    assert_eq!(
        fixture
            .engine
            .cast_batch(&table, None, cast_batch.clone())
            .await,
        Ok(cast_batch)
    );
}

#[tokio::test]
async fn a_failed_cast_names_the_column_and_the_value() {
    let mut fixture = Fixture::start("CREATE TABLE t (id TINYINT NOT NULL, mood ENUM ('sad', 'ok'), document JSON, price DECIMAL(4, 2))").await;
    let table = fixture.describe("t").await;
    let ids: ArrayRef = Arc::new(Int8Array::from(vec![1, 2, 3]));
    let prices = Decimal128Array::from(vec![1, 123_456, 3])
        .with_precision_and_scale(4, 2)
        .unwrap();
    for (batch, expected_parts) in [
        (
            create_batch([("id", Arc::new(Int64Array::from(vec![1, 300, 400])))]),
            ["\"id\"", "'300' in row 2"],
        ),
        (
            create_batch([("id", Arc::new(Int8Array::from(vec![Some(1), None])))]),
            ["\"id\"", "NULL in row 2"],
        ),
        (
            create_batch([("mood", create_strings(&[Some("ok")]))]),
            ["\"id\"", "NULL in row 1"],
        ),
        (
            create_batch([
                ("id", ids.clone()),
                ("mood", create_strings(&[None, Some("ok"), Some("odd")])),
            ]),
            ["\"mood\"", "'odd' in row 3"],
        ),
        (
            create_batch([
                ("id", ids.clone()),
                ("document", create_strings(&[Some("{"), None, None])),
            ]),
            ["\"document\"", "'{' in row 1"],
        ),
        (
            create_batch([("id", ids.clone()), ("price", Arc::new(prices))]),
            ["\"price\"", "1234.56"],
        ),
        (
            create_batch([("id", ids.clone()), ("other", ids.clone())]),
            ["no column \"other\"", "\"mood\""],
        ),
        (
            create_batch([("id", ids.clone()), ("ID", ids.clone())]),
            ["\"ID\"", "more than once"],
        ),
    ] {
        let message = fixture
            .engine
            .cast_batch(&table, None, batch)
            .await
            .unwrap_err()
            .message;
        assert!(
            expected_parts.iter().all(|part| message.contains(part)),
            "{message}"
        );
    }
}

#[tokio::test]
async fn every_duckdb_type_survives_a_cast_and_an_append() {
    let mut fixture = Fixture::start("").await;
    let column_names = fixture
        .run("SELECT column_name FROM (DESCRIBE FROM test_all_types())")
        .await
        .unwrap();
    let mut failures = Vec::new();
    for name in column_names
        .split(';')
        .filter(|name| *name != "union")
        .map(quote_identifier)
    {
        let check_column = async {
            fixture
                .run(&format!(
                    "CREATE OR REPLACE TABLE expected AS SELECT {name} AS a FROM test_all_types()"
                ))
                .await?;
            fixture
                .run("CREATE OR REPLACE TABLE actual AS FROM expected LIMIT 0")
                .await?;
            let table = fixture
                .connection
                .describe_table(&TableReference::unqualified("actual"))
                .await?
                .unwrap();
            fixture
                .connection
                .execute("SELECT a::VARCHAR AS a FROM expected", None)
                .await?;
            let text_batch = fixture.connection.fetch_batch().await?.unwrap();
            fixture
                .run(&format!(
                    "UPDATE expected SET a = a::VARCHAR::{}",
                    table.definition.columns[0].duckdb_type
                ))
                .await
                .ok();
            let batch = fixture.engine.cast_batch(&table, None, text_batch).await?;
            let batch = fixture.engine.cast_batch(&table, None, batch).await?;
            fixture
                .connection
                .append(&table.definition.name, vec![batch])
                .await?;
            fixture.run("SELECT e.a::VARCHAR, t.a::VARCHAR FROM expected e POSITIONAL JOIN actual t WHERE e.a IS DISTINCT FROM t.a").await
        };
        match check_column.await {
            Ok(differences) if differences.is_empty() => {}
            other => failures.push(
                format!("{name}: {other:?}")
                    .chars()
                    .take(400)
                    .collect::<String>(),
            ),
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn tables_are_created_from_arrow_schemas() {
    let mut fixture = Fixture::start("").await;
    let batch = create_batch([
        ("a b", create_strings(&[Some("x")])),
        ("select", Arc::new(UInt16Array::from(vec![7]))),
    ]);
    for catalog in [None, Some("temp".to_owned())] {
        let reference = TableReference {
            catalog: catalog.clone(),
            schema: None,
            name: "My.\"Table\"".to_owned(),
        };
        let name = fixture.connection.resolve_table(&reference).await.unwrap();
        fixture
            .connection
            .create_table(&reference, batch.schema(), CreateMode::Create)
            .await
            .unwrap();
        let table = fixture
            .connection
            .describe_table(&reference)
            .await
            .unwrap()
            .unwrap();
        assert_eq!(
            (&table.definition.name, name.is_temporary()),
            (&name, catalog.is_some())
        );
        fixture
            .connection
            .append(&name, vec![batch.clone()])
            .await
            .unwrap();
        let error = fixture
            .connection
            .create_table(&reference, batch.schema(), CreateMode::Create)
            .await
            .unwrap_err();
        assert_eq!(error.kind, EngineErrorKind::AlreadyExists);
        for (mode, expected) in [
            (CreateMode::CreateIfMissing, "x,7"),
            (CreateMode::Replace, ""),
        ] {
            fixture
                .connection
                .create_table(&reference, batch.schema(), mode)
                .await
                .unwrap();
            assert_eq!(
                fixture
                    .run(&format!("FROM {}", name.to_sql()))
                    .await
                    .unwrap(),
                expected
            );
        }
    }
    assert_eq!(
        fixture
            .run("SELECT DISTINCT table_name FROM duckdb_tables()")
            .await
            .unwrap(),
        "My.\"Table\""
    );
}

#[tokio::test]
async fn a_large_append_keeps_its_order_and_fills_row_groups() {
    let mut fixture = Fixture::start("CREATE TABLE t (a BIGINT, b VARCHAR)").await;
    let batches = fixture
        .connection
        .execute_trusted(
            "SELECT range AS a, range::VARCHAR AS b FROM range(700000)",
            None,
        )
        .await
        .unwrap();
    let name = fixture.describe("t").await.definition.name;
    assert_eq!(fixture.connection.append(&name, batches).await, Ok(700_000));
    assert_eq!(
        fixture
            .run("SELECT count(*) FROM t WHERE a = rowid AND b = a::VARCHAR")
            .await
            .unwrap(),
        "700000"
    );
    assert_eq!(
        fixture
            .run("SELECT count(DISTINCT row_group_id) FROM pragma_storage_info('t')")
            .await
            .unwrap(),
        "6"
    );
}
