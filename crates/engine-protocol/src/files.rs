//! How an uploaded file is to be read.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The largest upload, also after decompression.
pub const MAX_FILE_BYTES: u64 = 256 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum FileFormat {
    /// An Arrow IPC stream or file.
    Arrow,
    Parquet,
    Csv,
    /// JSON Lines, or one array of objects.
    #[serde(alias = "jsonl", alias = "ndjson")]
    #[value(alias = "jsonl", alias = "ndjson")]
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DecimalSeparator {
    Point,
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DateOrder {
    Dmy,
    Mdy,
    Ymd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Quote {
    /// Double quotes enclose fields, as in RFC 4180.
    Double,
    /// Quotes are ordinary characters.
    None,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadedFile {
    /// Alone in a subdirectory of the spill directory. The reader may change it and add files.
    pub path: PathBuf,
    /// Where the client read it, or empty. Only its extension and Hive partitions have an effect.
    pub client_path: String,
    /// From its content type. The option `encoding` and a byte-order mark override it.
    pub charset: Option<String>,
    /// Whether the table's types were inferred from an earlier file of the same command.
    pub has_inferred_table: bool,
}

/// The options for CSV and JSON. Each one settles something that is otherwise derived from the
/// file, and is needed only when an error asks for it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "CSV and JSON options")]
pub struct TextOptions {
    /// Character encoding, such as windows-1252 [default: UTF-8, or the one of a byte-order mark].
    #[arg(long, value_name = "NAME")]
    pub encoding: Option<String>,
    /// Field separator: one character, or `tab` [default: comma, semicolon, tab or |, from the file].
    #[arg(long, value_name = "CHARACTER")]
    pub delimiter: Option<String>,
    /// What encloses a field [default: double, unless that would merge lines that look like rows].
    #[arg(long, value_name = "STYLE")]
    pub quote: Option<Quote>,
    /// Line number of the column names, or 0 if there are none [default: from the file].
    #[arg(long, value_name = "NUMBER")]
    pub header_line: Option<u64>,
    /// Whether 1,234 is a thousand or a fraction [default: from the other values].
    #[arg(long, value_name = "SEPARATOR")]
    pub decimal: Option<DecimalSeparator>,
    /// Whether 01/02/2024 is in January or February [default: from the other values].
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
}
