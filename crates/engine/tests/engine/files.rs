use std::io::Write;

use futures::TryStreamExt;

use super::*;

const TABLE: &str =
    "CREATE TABLE t (id INTEGER NOT NULL, ship_date DATE, price DECIMAL(9, 2), note VARCHAR)";
const EXPECTED_ROWS: &str = "1,2027-01-25,1234.50,café;2,2027-02-03,-0.25,";

struct Loader {
    fixture: Fixture,
    readers: Arc<FileReaders>,
}

impl Loader {
    async fn start(setup_sql: &str) -> Self {
        let fixture = Fixture::start(setup_sql).await;
        let readers = FileReaders::new(
            create_launcher(EngineOptions::default()),
            fixture.get_path("uploads"),
        )
        .await
        .unwrap();
        Self { fixture, readers }
    }

    /// Replaces the rows of table `t`, or creates table `new`, and returns the rows.
    async fn load(
        &mut self,
        table_name: &str,
        contents: &[u8],
        options: TextOptions,
    ) -> EngineResult<String> {
        let reference = TableReference::unqualified(table_name);
        self.fixture.run("DROP TABLE IF EXISTS new").await?;
        let table = self.fixture.connection.describe_table(&reference).await?;
        let upload = self
            .readers
            .store_upload(
                String::new(),
                futures::stream::iter([Ok(contents.to_vec().into())]),
            )
            .await?;
        let rows = self
            .readers
            .read_uploads(
                vec![upload],
                None,
                options,
                table.map(|table| table.definition),
            )
            .await?;
        let connection = &mut self.fixture.connection;
        connection
            .create_table(&reference, rows.schema, CreateMode::CreateIfMissing)
            .await?;
        let table = connection.describe_table(&reference).await?.unwrap();
        self.fixture.run(&format!("TRUNCATE {table_name}")).await?;
        self.fixture
            .connection
            .append(&table.definition.name, rows.batches.try_collect().await?)
            .await?;
        self.fixture.run(&format!("FROM {table_name}")).await
    }
}

#[tokio::test]
async fn saved_files_load_like_clean_ones() {
    let mut loader = Loader::start(TABLE).await;
    let clean = "id,ship_date,price,note\n1,2027-01-25,1234.5,café\n2,2027-02-03,-0.25,\n";
    let mut compressed = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    compressed.write_all(clean.as_bytes()).unwrap();
    let mut files: Vec<Vec<u8>> = [
        clean,
        clean.trim_end(),
        &clean.replace('\n', "\r"),
        &format!("\u{feff}{}", clean.replace('\n', "\r\n")),
        &clean.replacen('\n', "\r\n", 2),
        &clean.replace('\n', "\n  \n"),
        &clean.replace(',', ", "),
        &clean.replace('\n', ",,\n"),
        &clean.replace('\n', "\n\n,,,\n"),
        &format!("\n\"Shipments, \"\"all\"\"\nof them\",,,\r\n,,,\n\n{clean}").replace('\r', ""),
        &format!("Shipments\r\n\r\n{}", clean.replace('\n', "\r\n")),
        "sep=;\nID;Ship Date;Price;Note\n1;25.01.2027;1.234,50;café\n2;03.02.2027;-0,25;\n",
        "id\tship_date\tprice\tnote\n1\t1/25/2027\t1,234.50\tcafé\n2\t2/3/2027\t(0.25)\t\n",
        "id,ship_date,price,note\n1,25-Jan-27,1 234.5,café\n2,\"February 3, 2027\",\u{2212}.25,\n",
        "{\"id\": 1, \"ship_date\": \"25/01/2027\", \"price\": 1234.5, \"note\": \"café\"}\r\n\r\n{\"id\": 2, \"ship_date\": \"03/02/2027\", \"price\": -0.25}",
        "[{\"ID\": 1, \"ship_date\": \"2027-01-25\", \"price\": 1234.5, \"note\": \"café\"},\n {\"ID\": 2, \"ship_date\": \"2027-02-03\", \"price\": -0.25}]",
    ]
    .map(|text| text.as_bytes().to_vec())
    .into();
    files.push(
        format!("\u{feff}{clean}")
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
    );
    files.push(compressed.finish().unwrap());
    let mut failures = Vec::new();
    for file in files {
        // A new column keeps a trailing zero.
        let text = String::from_utf8_lossy(&file);
        let has_trailing_zero = text.contains("234,50") || text.contains("234.50");
        let fraction = if has_trailing_zero { ".50" } else { ".5" };
        for (table_name, expected) in [
            ("t", EXPECTED_ROWS.to_owned()),
            ("new", EXPECTED_ROWS.replace(".50", fraction)),
        ] {
            let actual = loader.load(table_name, &file, TextOptions::default()).await;
            if actual != Ok(expected) {
                failures.push(format!("{table_name}: {text:?}: {actual:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert_eq!(
        std::fs::read_dir(loader.fixture.get_path("uploads"))
            .unwrap()
            .count(),
        0
    );
}

#[tokio::test]
async fn an_ambiguous_or_wrong_file_fails_with_its_cause() {
    let mut loader = Loader::start(TABLE).await;
    let mut failures = Vec::new();
    for (file, expected) in [
        (
            &b"id,ship_date\n1,01/02/2027\n"[..],
            "row 1: '01/02/2027' is ambiguous: set the option `date_order`",
        ),
        (
            b"id,ship_date\n1,13/01/2027\n2,01/13/2027\n",
            "row 2: '01/13/2027' is not a date",
        ),
        (
            b"id;price\n1;1.234\n",
            "'1.234' is ambiguous: set the option `decimal`",
        ),
        (b"id;price\n1;1.5\n2;2,5\n", "row 2: '2,5' is not a number"),
        (b"id\n1.5\n", "'1.5' is not an exact integer"),
        (b"id\n1\n99999999999\n", "'99999999999' in row 2"),
        (b"id,note\n,x\n", "\"id\" of table main.t is NULL in row 1"),
        (b"id,note\n1,caf\xe9\n", "set the option `encoding`"),
        (b"Title\n\nid,note\n1,a\n2,b\n3,c,d\n", "Line: 6"),
        (b"id,note\n1,a\n2,\"cut off", "unterminated quote"),
        (b"id,note,\n1,a,b\n", "field 3 of row 1 is 'b'"),
        (b"id,weight\n1,2\n", "no column \"weight\""),
        (b"id,ID\n1,2\n", "more than once"),
        (b"1,2027-01-25,5,x\n", "set the option `header_line`"),
        (
            b"{\"id\": 1}\n{\"id\": 2, \"weight\": 3}\n",
            "no column \"weight\"",
        ),
        (b"{\"id\": 1}\n{\"id\": ", "Malformed JSON"),
        (b"{\"id\": 1}\n5\n", "expected a JSON object, found 5"),
        (b"PAR1\x15\x00 cut off", "magic bytes"),
        (b"PK\x03\x04", "save it as CSV"),
        (b"", "empty"),
    ] {
        let actual = loader.load("t", file, TextOptions::default()).await;
        if !actual.as_ref().is_err_and(|error| {
            error.message.contains(expected) && !error.message.contains("uploads")
        }) {
            failures.push(format!("{:?}: {actual:?}", String::from_utf8_lossy(file)));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");

    let options = TextOptions {
        encoding: Some("windows-1252".to_owned()),
        delimiter: Some("~".to_owned()),
        quote: None,
        header_line: Some(0),
        decimal: Some(DecimalSeparator::Comma),
        date_order: Some(DateOrder::Mdy),
    };
    assert_eq!(
        loader
            .load("t", b"1~01/02/27~1.234~caf\xe9\n", options)
            .await
            .unwrap(),
        "1,2027-01-02,1234.00,café"
    );
}

#[tokio::test]
async fn inferred_types_lose_nothing() {
    let mut loader = Loader::start("").await;
    let file = "zip,long,count,ratio,flag,moment,zoned,time,version,late_text\n".to_owned()
        + &"01234,12345678901234567890,N/A,1,TRUE,1/25/2027 1:05 PM,2027-01-25T13:05:00+01:00,9:30,1.2.24,1\n".repeat(30_000)
        + &"5,5,5,0.5,false,1/26/2027,2027-01-25T13:05:00Z,23:59:59,1.3.24,x\n".repeat(2);
    let rows = loader
        .load("new", file.as_bytes(), TextOptions::default())
        .await
        .unwrap();
    assert_eq!(
        rows.split(';').next().unwrap(),
        "01234,12345678901234567890,,1.0,true,2027-01-25T13:05:00,2027-01-25T12:05:00Z,09:30:00,1.2.24,1"
    );
    assert_eq!(
        loader
            .fixture
            .run("SELECT column_type FROM (DESCRIBE new)")
            .await
            .unwrap(),
        "VARCHAR;VARCHAR;BIGINT;DOUBLE;BOOLEAN;TIMESTAMP;TIMESTAMP WITH TIME ZONE;TIME;VARCHAR;VARCHAR"
    );
}

#[tokio::test]
async fn a_row_of_totals_or_units_does_not_make_a_new_column_text() {
    let mut loader = Loader::start("").await;
    for (file, expected) in [
        (
            "id,weight\n1,5\n2,6\n3,7\nTotal,18\n",
            "row 4: 'Total' is the column's only value",
        ),
        (
            "id,weight\n,kg\n1,5\n2,6\n3,7\n",
            "row 1: 'kg' is the column's only value",
        ),
    ] {
        let result = loader
            .load("new", file.as_bytes(), TextOptions::default())
            .await;
        let message = result.unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn mixed_line_breaks_stay_inside_quotes() {
    let mut loader = Loader::start("").await;
    let file = b"id,note\r\n1,5\" pipe\n2,\"a\n \r\nb\"\r\n \r\n3,c";
    let rows = loader.load("new", file, TextOptions::default()).await;
    assert_eq!(rows.unwrap(), "1,5\" pipe;2,a\n \r\nb;3,c");
}

#[tokio::test]
async fn json_values_keep_their_text_and_structure() {
    let mut loader = Loader::start("CREATE TABLE t (text VARCHAR, amount DECIMAL(30, 10), tags VARCHAR[], place STRUCT(x INTEGER), raw JSON)").await;
    let file = br#"{"text": "2027-01-25T13:05:00", "amount": 12345678901234567.0123456789, "tags": ["a,b"], "place": {"x": 1}, "raw": "s"}"#;
    assert_eq!(
        loader
            .load("t", file, TextOptions::default())
            .await
            .unwrap(),
        "2027-01-25T13:05:00,12345678901234567.0123456789,[a,b],{x: 1},\"s\""
    );
}

impl Loader {
    /// Each case has a column type (none for a new table), a file, and the column `v` as text or a
    /// part of the error.
    async fn check_cases(&mut self, cases: &[(&str, &str, Result<&str, &str>)]) {
        let mut failures = Vec::new();
        for (duckdb_type, file, expected) in cases {
            let table_name = if duckdb_type.is_empty() { "new" } else { "t" };
            if !duckdb_type.is_empty() {
                let sql = format!("CREATE OR REPLACE TABLE t (id INTEGER, v {duckdb_type})");
                self.fixture.run(&sql).await.unwrap();
            }
            let actual = match self
                .load(table_name, file.as_bytes(), TextOptions::default())
                .await
            {
                Ok(_) => {
                    self.fixture
                        .run(&format!("SELECT v::VARCHAR FROM {table_name}"))
                        .await
                }
                error => error,
            };
            match (&actual, expected) {
                (Ok(rows), Ok(expected)) if rows == expected => {}
                (Err(error), Err(expected)) if error.message.contains(expected) => {}
                _ => failures.push(format!("{duckdb_type}: {file:?}: {actual:?}")),
            }
        }
        assert!(failures.is_empty(), "{failures:#?}");
    }
}

#[tokio::test]
async fn a_value_is_stored_exactly_or_refused_in_each_format_and_nesting() {
    let mut loader = Loader::start("").await;
    for (duckdb_type, value, expected) in [
        ("TIMESTAMP", "2027-01-05T13:05:00+02:00", Err("UTC offset")),
        ("TIMESTAMP", "2027-01-05 13:05:00-00:30", Err("UTC offset")),
        (
            "TIMESTAMP_NS",
            "2027-01-05 13:05:00 Europe/Berlin",
            Err("UTC offset"),
        ),
        (
            "TIMESTAMP",
            "2027-01-05T13:05:00.120000000Z",
            Ok("2027-01-05 13:05:00.12"),
        ),
        (
            "TIMESTAMP",
            "2027-01-05 13:05:00+00:00",
            Ok("2027-01-05 13:05:00"),
        ),
        (
            "TIMESTAMP",
            "2027-01-05 13:05:00.1234567",
            Err("fractional seconds"),
        ),
        (
            "TIMESTAMP_S",
            "2027-01-05 13:05:00.6",
            Err("fractional seconds"),
        ),
        (
            "TIMESTAMPTZ",
            "2027-01-05T13:05:00+02:00",
            Ok("2027-01-05 11:05:00+00"),
        ),
        ("DATE", "2027-01-05 13:05:00", Err("time of day")),
        ("DATE", "2027-01-05T00:00:00+02:00", Err("UTC offset")),
        ("DATE", "2027-01-05 00:00:00.000", Ok("2027-01-05")),
        ("DATE", "infinity", Ok("infinity")),
        ("TIME", "13:05:00+02", Err("UTC offset")),
        ("TIME", "2027-01-05 13:05:00", Err("has a date")),
        ("TIMETZ", "13:05:00+02", Ok("13:05:00+02")),
        ("INTEGER", "1.5", Err("not an exact integer")),
        (
            "HUGEINT",
            "92612999897543581074711582",
            Ok("92612999897543581074711582"),
        ),
        ("DECIMAL(9, 2)", "1.0051", Err("decimal places")),
        ("DECIMAL(9, 2)", "1e-7", Err("decimal places")),
        ("DECIMAL(9, 2)", "1.5000", Ok("1.50")),
        ("DECIMAL(9, 2)", "0.30000000000000004", Ok("0.30")),
        (
            "DECIMAL(30, 10)",
            "12345678901234567.0123456789",
            Ok("12345678901234567.0123456789"),
        ),
        ("DOUBLE", "9007199254740993", Err("floating-point")),
        ("DOUBLE", "9007199254740992", Ok("9007199254740992.0")),
        ("FLOAT", "16777217", Err("floating-point")),
        ("FLOAT", "1e40", Err("floating-point")),
    ] {
        let is_number = value.parse::<f64>().is_ok_and(f64::is_finite);
        let json = if is_number {
            value.to_owned()
        } else {
            format!("\"{value}\"")
        };
        let files = [format!("id,v\n1,{value}\n"), format!("{{\"v\": {json}}}")];
        loader
            .check_cases(
                &files
                    .each_ref()
                    .map(|file| (duckdb_type, &**file, expected)),
            )
            .await;

        let nested_type =
            format!("STRUCT(\"A, B\" ENUM('x', 'it''s'), m MAP(VARCHAR, {duckdb_type}[]))");
        let sql = format!("CREATE OR REPLACE TABLE t (v {nested_type})");
        loader.fixture.run(&sql).await.unwrap();
        for file in [
            format!(r#"{{"v": {{"A, B": "x", "m": {{"k": [null, {json}]}}}}}}"#),
            format!("v\n\"{{'A, B': x, 'm': {{k=[NULL, '{value}']}}}}\"\n"),
        ] {
            let actual = loader
                .load("t", file.as_bytes(), TextOptions::default())
                .await;
            match expected {
                Ok(expected) => {
                    actual.unwrap();
                    let rows = loader
                        .fixture
                        .run("SELECT v.m['k'][2]::VARCHAR FROM t")
                        .await;
                    assert_eq!(rows.unwrap(), expected, "{file}");
                }
                Err(expected) => {
                    let message = actual.expect_err(&file).message;
                    assert!(message.contains(expected), "{file}: {message}");
                }
            }
        }
    }
}

#[tokio::test]
async fn json_keys_and_numbers_are_kept_or_refused() {
    let mut loader = Loader::start("").await;
    loader
        .check_cases(&[
            (
                "",
                "{\"v\": 1}\n{\"V\": 2}",
                Err("\"V\" and \"v\" differ only in case"),
            ),
            (
                "INTEGER",
                "{\"v\": 1}\n{\"V\": 2}",
                Err("differ only in case"),
            ),
            (
                "",
                "{\"v\": {\"x\": 1}}\n{\"v\": {\"X\": 2}}",
                Err("Duplicate name"),
            ),
            ("", r#"{"v": 1, "v": 2}"#, Err("more than once")),
            ("INTEGER", r#"{"v": 1, "v": 2}"#, Err("more than once")),
            ("", r#"{"v": 1, "": 2}"#, Err("key is empty")),
            (
                "",
                r#"[{"v": 92612999897543581074711582}, {"v": 1}]"#,
                Ok("92612999897543581074711582;1"),
            ),
            (
                "",
                r#"[{"v": 9007199254740993}, {"v": 0.5}]"#,
                Ok("9007199254740993;0.5"),
            ),
            (
                "",
                r#"[{"v": 18446744073709551615}, {"v": -1}]"#,
                Ok("18446744073709551615;-1"),
            ),
            (
                "",
                r#"[{"v": 1e300}, {"v": 1.125}, {"v": NaN}, {"v": 2}]"#,
                Ok("1e+300;1.125;nan;2.0"),
            ),
            (
                "",
                r#"{"v": [92612999897543581074711582]}"#,
                Err("floating-point"),
            ),
            (
                "",
                r#"{"v": {"a": [1.5], "b": true, "c": null, "d": [[1], "x"], "e": "2027-01-05"}}"#,
                Ok("{'a': [1.5], 'b': true, 'c': NULL, 'd': [[1], \"x\"], 'e': 2027-01-05}"),
            ),
            (
                "",
                r#"{"v": ["2027-01-05T13:05:00+02:00"]}"#,
                Ok("['2027-01-05T13:05:00+02:00']"),
            ),
            (
                "",
                r#"[{"v": "2027-01-05T13:05:00+02:00"}, {"v": "2027-01-05 13:05:00"}]"#,
                Ok("2027-01-05T13:05:00+02:00;2027-01-05 13:05:00"),
            ),
            (
                "VARCHAR",
                r#"[{"v": 1.10, "id": -1}, {"v": "1.50"}, {"v": "a \" 1.0"}]"#,
                Ok("1.10;1.50;a \" 1.0"),
            ),
            ("VARCHAR[]", r#"{"v": [1.10, "a"]}"#, Ok("[1.10, a]")),
            (
                "STRUCT(a VARCHAR, n INTEGER, d DOUBLE, m MAP(VARCHAR, VARCHAR))",
                r#"{"v": {"a": 1.10, "n": 2.0, "d": -1.50, "m": {"k": 1e3, "s": "\"2.0\""}}}"#,
                Ok(r#"{'a': 1.10, 'n': 2, 'd': -1.5, 'm': {k=1e3, s='"2.0"'}}"#),
            ),
            (
                "VARCHAR[]",
                r#"{"v": [{"a": 1.10, "b": "2"}]}"#,
                Ok(r#"['{"a":1.10,"b":"2"}']"#),
            ),
            (
                "STRUCT(a VARCHAR, n INTEGER)",
                r#"{"v": {"a": 1.10, "n": 2.5}}"#,
                Err("not an exact integer"),
            ),
            (
                "STRUCT(a VARCHAR, n INTEGER)",
                r#"{"v": {"a": 1.10, "n": 2, "other": 3}}"#,
                Err("other"),
            ),
            ("BOOLEAN[]", r#"{"v": [1, false]}"#, Ok("[true, false]")),
            ("BOOLEAN[]", r#"{"v": [2]}"#, Err("not a boolean")),
            ("INTEGER", r#"{"v": 12.000}"#, Ok("12")),
            ("INTEGER", r#"{"v": "12.000"}"#, Err("`decimal`")),
        ])
        .await;
}

#[tokio::test]
async fn mixed_json_scalars_do_not_become_a_json_column() {
    let mut loader = Loader::start("").await;
    let amounts = r#"[{"v": ""}, {"v": 9.5}, {"v": 100.5}]"#;
    let late_string = "{\"v\": 1}\n".repeat(300_000) + r#"{"v": "2"}"#;
    loader
        .check_cases(&[
            (
                "",
                amounts,
                Err(r#"column "v": the JSON values "" and 9.5 differ in type"#),
            ),
            ("DOUBLE", amounts, Ok(";9.5;100.5")),
            ("JSON", amounts, Ok("\"\";9.5;100.5")),
            ("", &late_string, Err("1 and \"2\"")),
            ("", r#"[{"v": true}, {"v": 0}]"#, Err("true and 0")),
            ("", r#"[{"v": true}, {"v": "no"}]"#, Err("true and \"no\"")),
            ("", r#"[{"v": [1]}, {"v": 2}]"#, Err("[1] and 2")),
            ("", r#"{"v": [9.5, null, "N/A"]}"#, Err("9.5 and \"N/A\"")),
            (
                "",
                r#"[{"v": {"JSON": 1, "b": null, "c": [], "d": {}, "e": 2}}, {"v": {"e": ""}}]"#,
                Err("2 and \"\""),
            ),
            ("", r#"[{"v": "a"}, {"v": {"b": 1}}]"#, Ok(r#""a";{"b":1}"#)),
            (
                "",
                r#"{"v": null, "w": {"NULL": [null], "b": null}}"#,
                Ok(""),
            ),
        ])
        .await;
    let null_column_type = loader
        .fixture
        .run("SELECT typeof(v), typeof(w) FROM new")
        .await;
    assert_eq!(
        null_column_type.unwrap(),
        "VARCHAR,STRUCT(\"NULL\" VARCHAR[], b VARCHAR)"
    );
}

#[tokio::test]
async fn identifiers_do_not_become_numbers() {
    let mut loader = Loader::start("").await;
    let addresses = "id,v\n1,192.168.100.200\n2,192.168.100.201\n3,10.100.100.100\n";
    let expected = "192.168.100.200;192.168.100.201;10.100.100.100";
    let refusal = Err("may be an identifier");
    loader
        .check_cases(&[
            ("", addresses, Ok(expected)),
            ("", &addresses.replace(',', ";"), Ok(expected)),
            (
                "",
                &format!("{addresses}4,10.0.0.1\n"),
                Ok(&format!("{expected};10.0.0.1")),
            ),
            (
                "",
                "address\tv\n192.168.100.200\t1.234\n",
                Err("'1.234' is ambiguous"),
            ),
            ("BIGINT", addresses, refusal),
            ("BIGINT", r#"{"v": "192.168.100.200"}"#, refusal),
            ("", "id,v\n1,1.100.200\n2,10.200.300\n", refusal),
            ("", "id,v\n1,612 345 678\n", refusal),
            ("", "id,v\n1,(212)\n", refusal),
            ("", "id,v\n1,\"1,22,333,444\"\n", Ok("1,22,333,444")),
            ("", "id,v\n1,\"1,22,33,444\"\n", Ok("12233444")),
            ("", "id;v\n1;1.200.100.150\n2;800\n", Ok("1200100150;800")),
            ("BIGINT", "id,v\n1,612 345 678\n", Ok("612345678")),
        ])
        .await;
    let options = TextOptions {
        decimal: Some(DecimalSeparator::Comma),
        ..TextOptions::default()
    };
    let file = b"address;v\n192.168.100.200;1.100.200\n";
    let rows = loader.load("new", file, options).await;
    assert_eq!(rows.unwrap(), "192.168.100.200,1100200");
}

#[tokio::test]
async fn versions_and_lists_do_not_become_numbers_or_dates() {
    let mut loader = Loader::start("").await;
    let (versions, lists) = ("id,v\n1,1.9\n2,1.10\n", "id,v\n1,\"1,2\"\n2,3\n");
    let dotted = "id;v\n1;10.12.15\n";
    loader
        .check_cases(&[
            (
                "",
                versions,
                Err("row 2: '1.10' may be an identifier, a version"),
            ),
            ("", "v\n1.10\n1.1\n", Err("row 1: '1.10' may be")),
            ("VARCHAR", versions, Ok("1.9;1.10")),
            ("DOUBLE", versions, Ok("1.9;1.1")),
            ("", "id,v\n1,1.10\n2,12.50\n3,4\n", Ok("1.10;12.50;4.00")),
            ("", "id,v\n1,1.0\n2,12.25\n", Ok("1.0;12.25")),
            ("", "id,v\n1,1.9\n2,1.10\n3,1.05\n", Ok("1.9;1.1;1.05")),
            ("", r#"[{"v": 1.9}, {"v": 1.10}]"#, Ok("1.9;1.1")),
            ("", r#"[{"v": "1.9"}, {"v": "1.10"}]"#, Ok("1.9;1.10")),
            ("", lists, Err("row 1: '1,2' may be")),
            ("", "w\tv\n0.5\t1,2\n", Err("'1,2' may be")),
            ("VARCHAR", lists, Ok("1,2;3")),
            ("DOUBLE", lists, Ok("1.2;3.0")),
            ("", "id;v\n1;1,2\n2;12,50\n", Ok("1.2;12.5")),
            ("", "v\n\"1,2\"\n", Err("'1,2' may be")),
            ("", "id,v\n1,\"1,10\"\n2,\"12,50\"\n", Ok("1.10;12.50")),
            ("", "w,v\n\"1,05\",\"1,2\"\n", Ok("1.2")),
            ("", dotted, Err("'10.12.15' may be a version or a date")),
            (
                "",
                r#"{"v": "10.12.15"}"#,
                Err("may be a version or a date"),
            ),
            ("VARCHAR", dotted, Ok("10.12.15")),
            ("DATE", dotted, Ok("2015-12-10")),
            (
                "",
                &format!("{dotted}2;09.12.15\n"),
                Ok("2015-12-10;2015-12-09"),
            ),
            (
                "",
                &format!("{dotted}2;10.13.15\n"),
                Ok("10.12.15;10.13.15"),
            ),
            ("", "id;v\n1;10.12.2015\n", Ok("2015-12-10")),
            ("", "id;v\n1;2015.12.10\n", Ok("2015-12-10")),
        ])
        .await;
    for (file, decimal, expected) in [
        (versions, DecimalSeparator::Point, "1,1.9;2,1.1"),
        (lists, DecimalSeparator::Comma, "1,1.2;2,3.0"),
        (dotted, DecimalSeparator::Comma, "1,2015-12-10"),
    ] {
        let options = TextOptions {
            decimal: Some(decimal),
            date_order: Some(DateOrder::Dmy),
            ..TextOptions::default()
        };
        let rows = loader.load("new", file.as_bytes(), options).await;
        assert_eq!(rows.unwrap(), expected);
    }
}

#[tokio::test]
async fn an_undecided_separator_header_or_quote_is_refused() {
    let mut loader = Loader::start("").await;
    let stray_quotes = "id\tv\n1\t\"Fragile\n2\tpipe\n3\ttube 6\"\n";
    loader
        .check_cases(&[
            ("INTEGER", "id\tv\n1\t12.000\n", Err("`decimal`")),
            ("INTEGER", "id,v\n1,12.000\n", Err("`decimal`")),
            ("INTEGER", "id\tv\n1\t12,000\n", Err("`decimal`")),
            ("INTEGER", "id,v\n1,\"12,000\"\n", Ok("12000")),
            (
                "INTEGER",
                "id\tv\n1\t12.000\n2\t1.000.000\n",
                Ok("12000;1000000"),
            ),
            ("", "id|v\n1|1.234\n", Err("`decimal`")),
            ("", "v\n1.234\n", Err("`decimal`")),
            ("", "id,v\n1,12.500\n2,800\n", Err("`decimal`")),
            ("", "id,v\n1,12.500\n2,1.125\n", Ok("12.500;1.125")),
            ("", "id,v\n1,12.500\n2,0.125\n", Ok("12.500;0.125")),
            (
                "",
                "id,v\n1,9007199254740993\n2,0.5\n",
                Ok("9007199254740993;0.5"),
            ),
            (
                "",
                "A-1,Acme,2027-01-04\nA-2,Baltic,2027-01-13\n",
                Err("`header_line`"),
            ),
            ("", "Acme,true\nBaltic,false\n", Err("`header_line`")),
            ("", "Acme,open\nBaltic,open\n", Err("`header_line`")),
            ("", stray_quotes, Err("`quote`")),
            ("VARCHAR", &stray_quotes.replace('\t', "|"), Err("`quote`")),
            ("", "id\tv\n1\t\"Best\" brand\n", Err("`quote`")),
            (
                "",
                "id\tv\n1\t\"two\nlines\"\n2\t6\" pipe\n",
                Ok("two\nlines;6\" pipe"),
            ),
        ])
        .await;
    for (quote, expected) in [
        (Quote::None, "1,\"Fragile;2,pipe;3,tube 6\""),
        (Quote::Double, "1,Fragile\n2\tpipe\n3\ttube 6"),
    ] {
        let options = TextOptions {
            quote: Some(quote),
            ..TextOptions::default()
        };
        let rows = loader.load("new", stray_quotes.as_bytes(), options).await;
        assert_eq!(rows.unwrap(), expected);
    }
}

#[tokio::test]
async fn an_upload_is_deleted_after_its_load_or_its_failure() {
    let mut loader = Loader::start("SELECT 1").await;
    let chunks = (0..100).map(|id| Ok(format!("{id}\n").into()));
    let error = EngineError::invalid("the connection broke");
    let chunks = futures::stream::iter(chunks.chain([Err(error)]));
    assert!(
        loader
            .readers
            .store_upload(String::new(), chunks)
            .await
            .is_err()
    );
    let options = TextOptions::default;
    assert_eq!(
        loader.load("new", b"id\n1\n", options()).await.unwrap(),
        "1"
    );
    assert!(loader.load("new", b"PAR1\0", options()).await.is_err());

    let directory = loader.fixture.get_path("uploads");
    let wait_until_empty = async {
        while directory.read_dir().unwrap().next().is_some() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    let timeout = std::time::Duration::from_secs(60);
    (tokio::time::timeout(timeout, wait_until_empty).await).expect("the uploads are deleted");
}
