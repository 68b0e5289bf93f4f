//! Turns an upload into an uncompressed file, and text into UTF-8.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use encoding_rs::{Decoder, DecoderResult, Encoding};
use flate2::bufread::GzDecoder;
use pagelayer_engine_protocol::files::MAX_FILE_BYTES;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use super::{convert_io_error, read_prefix};

pub fn decompress_file(path: &Path) -> EngineResult<PathBuf> {
    match read_prefix(path, 4)?[..] {
        [0x1f, 0x8b, ..] => convert_file(path, "decompressed", |file| {
            Ok(GzipMembers(Some(GzDecoder::new(file))))
        }),
        // A data frame, or a skippable one.
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
            convert_file(path, "decompressed", zstd::Decoder::with_buffer)
        }
        _ => Ok(path.to_owned()),
    }
}

/// Unlike `MultiGzDecoder`, it skips the zeros with which a block device or `tar` pads a member.
struct GzipMembers(Option<GzDecoder<BufReader<File>>>);

impl Read for GzipMembers {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while let Some(mut member) = self.0.take() {
            if let length @ 1.. = member.read(output)? {
                self.0 = Some(member);
                return Ok(length);
            }
            let mut input = member.into_inner();
            while let length @ 1.. = (input.fill_buf()?.iter())
                .take_while(|byte| **byte == 0)
                .count()
            {
                input.consume(length);
            }
            if !input.fill_buf()?.is_empty() {
                self.0 = Some(GzDecoder::new(input));
            }
        }
        Ok(0)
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
    // A byte-order mark overrides the decoder's encoding.
    let decoder = encoding.unwrap_or(encoding_rs::UTF_8).new_decoder();
    convert_file(path, "decoded", |input| {
        Ok(StrictDecoder {
            input,
            decoder,
            offset: 0,
            is_finished: false,
        })
    })
}

/// Fails at a malformed sequence, and replaces none. It needs buffers with space
/// for a character.
struct StrictDecoder {
    input: BufReader<File>,
    decoder: Decoder,
    offset: usize,
    is_finished: bool,
}

impl Read for StrictDecoder {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while !self.is_finished {
            let bytes = self.input.fill_buf()?;
            let is_last = bytes.is_empty();
            let (result, read_bytes, written_bytes) = self
                .decoder
                .decode_to_utf8_without_replacement(bytes, output, is_last);
            self.input.consume(read_bytes);
            self.offset += read_bytes;
            self.is_finished = is_last && result == DecoderResult::InputEmpty;
            match result {
                DecoderResult::Malformed(..) => {
                    return Err(io::Error::other(format!(
                        "the bytes before offset {} are not valid {}",
                        self.offset,
                        self.decoder.encoding().name()
                    )));
                }
                _ if written_bytes > 0 => return Ok(written_bytes),
                DecoderResult::OutputFull => {
                    return Err(io::Error::other("the decoder's buffer is too small"));
                }
                DecoderResult::InputEmpty => {}
            }
        }
        Ok(0)
    }
}

fn convert_file<R: Read>(
    path: &Path,
    output_name: &str,
    wrap: impl FnOnce(BufReader<File>) -> io::Result<R>,
) -> EngineResult<PathBuf> {
    let output_path = path.with_file_name(output_name);
    let convert = || {
        let mut reader = wrap(BufReader::with_capacity(1 << 20, File::open(path)?))?;
        let mut writer = io::BufWriter::with_capacity(1 << 20, File::create(&output_path)?);
        // `io::copy` may pass buffers of any size.
        let (mut buffer, mut size_bytes) = (vec![0; 1 << 20], 0);
        while let length @ 1.. = reader.read(&mut buffer)? {
            size_bytes += length as u64;
            if size_bytes > MAX_FILE_BYTES {
                return Err(io::Error::other(format!(
                    "it expands beyond the limit of {MAX_FILE_BYTES} bytes"
                )));
            }
            io::Write::write_all(&mut writer, &buffer[..length])?;
        }
        io::Write::flush(&mut writer)?;
        std::fs::remove_file(path)
    };
    convert().map_err(convert_io_error)?;
    Ok(output_path)
}
