//! Turns an upload into an uncompressed file, and text into UTF-8.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use pagelayer_engine_protocol::files::MAX_FILE_BYTES;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use super::{convert_io_error, read_prefix};

pub fn decompress_file(path: &Path) -> EngineResult<PathBuf> {
    match read_prefix(path, 4)?[..] {
        [0x1f, 0x8b, ..] => convert_file(path, "decompressed", |file| {
            Ok(flate2::bufread::MultiGzDecoder::new(file))
        }),
        [0x28, 0xb5, 0x2f, 0xfd] => convert_file(path, "decompressed", zstd::Decoder::with_buffer),
        _ => Ok(path.to_owned()),
    }
}

pub fn decode_file(path: &Path, label: Option<&str>) -> EngineResult<PathBuf> {
    let find_encoding = |label: &str| {
        Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
            EngineError::invalid(format!(
                "encoding {label} is unknown: try windows-1252, utf-16le or shift_jis"
            ))
        })
    };
    let encoding = label.map(find_encoding).transpose()?;
    if encoding.is_none() && Encoding::for_bom(&read_prefix(path, 3)?).is_none() {
        return Ok(path.to_owned());
    }
    // UTF-8 passes unchanged, so that DuckDB reports invalid bytes and nothing replaces them.
    let encoding = encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
    convert_file(path, "decoded", |file| {
        Ok(DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(file))
    })
}

fn convert_file<R: Read>(
    path: &Path,
    output_name: &str,
    wrap: impl FnOnce(BufReader<File>) -> io::Result<R>,
) -> EngineResult<PathBuf> {
    let output_path = path.with_file_name(output_name);
    let convert = || {
        let mut reader =
            wrap(BufReader::with_capacity(1 << 20, File::open(path)?))?.take(MAX_FILE_BYTES + 1);
        let mut writer = io::BufWriter::with_capacity(1 << 20, File::create(&output_path)?);
        if io::copy(&mut reader, &mut writer)? > MAX_FILE_BYTES {
            return Err(io::Error::other(format!(
                "it expands beyond the limit of {MAX_FILE_BYTES} bytes"
            )));
        }
        io::Write::flush(&mut writer)?;
        std::fs::remove_file(path)
    };
    convert().map_err(convert_io_error)?;
    Ok(output_path)
}
