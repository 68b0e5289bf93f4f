//! The settings of a storage node.

use std::path::PathBuf;

use anyhow::ensure;
use bytesize::ByteSize;
use pagelayer_core::validate_name;
use pagelayer_rpc::ListenOptions;

const DEFAULT_REPAIR_RATE: ByteSize = ByteSize::mib(64);
const DEFAULT_SCRUB_RATE: ByteSize = ByteSize::mib(8);
const DEFAULT_SEGMENT_BYTES: u64 = 128 * 1024 * 1024;
/// Offsets in a segment have 32 bits.
const MAX_SEGMENT_BYTES: u64 = 1024 * 1024 * 1024;
/// In a smaller segment, the padding to whole blocks alone would make a rewrite due.
const MIN_SEGMENT_BYTES: u64 = 32 * 1024;
const MIN_RATE: ByteSize = ByteSize::kib(64);

/// The flags of `pagelayer storage`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Name of the node. It keeps its identity under this name, also with an empty directory.
    #[arg(long)]
    pub name: String,
    /// Directory for pages and log segments.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    #[command(flatten)]
    pub listen: ListenOptions,
    /// Nodes that can fail together. No two copies of a page share one [default: the name].
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,
    /// Bytes per second that the node fetches for repair and rebalancing, or rewrites.
    #[arg(long, value_name = "SIZE", default_value_t = DEFAULT_REPAIR_RATE)]
    pub repair_rate: ByteSize,
    /// Bytes per second that the scrubber verifies.
    #[arg(long, value_name = "SIZE", default_value_t = DEFAULT_SCRUB_RATE)]
    pub scrub_rate: ByteSize,
    /// Size at which a file of pages is closed.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(DEFAULT_SEGMENT_BYTES))]
    pub segment_size: ByteSize,
}

impl Options {
    pub(crate) fn to_node_options(&self, address: &str) -> NodeOptions {
        NodeOptions {
            failure_domain: self.failure_domain.as_ref().unwrap_or(&self.name).clone(),
            repair_rate: self.repair_rate,
            scrub_rate: self.scrub_rate,
            segment_bytes: self.segment_size.0,
            ..NodeOptions::new(&self.name, address)
        }
    }
}

/// The settings of a node on any disk and transport.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: String,
    /// Where other processes reach the node.
    pub address: String,
    pub failure_domain: String,
    pub repair_rate: ByteSize,
    pub scrub_rate: ByteSize,
    /// The size at which a page segment is closed.
    pub segment_bytes: u64,
}

impl NodeOptions {
    pub fn new(name: &str, address: &str) -> Self {
        Self {
            name: name.to_owned(),
            address: address.to_owned(),
            failure_domain: name.to_owned(),
            repair_rate: DEFAULT_REPAIR_RATE,
            scrub_rate: DEFAULT_SCRUB_RATE,
            segment_bytes: DEFAULT_SEGMENT_BYTES,
        }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        validate_name("node", &self.name).map_err(anyhow::Error::msg)?;
        validate_name("failure domain", &self.failure_domain).map_err(anyhow::Error::msg)?;
        for (flag, rate) in [
            ("--repair-rate", self.repair_rate),
            ("--scrub-rate", self.scrub_rate),
        ] {
            ensure!(
                rate >= MIN_RATE,
                "{flag} is {rate}: expected at least {MIN_RATE}"
            );
        }
        ensure!(
            (MIN_SEGMENT_BYTES..=MAX_SEGMENT_BYTES).contains(&self.segment_bytes),
            "--segment-size is {} bytes: expected {MIN_SEGMENT_BYTES} to {MAX_SEGMENT_BYTES}",
            self.segment_bytes
        );
        Ok(())
    }
}
