//! `pagelayer raise-format-level`.

use anyhow::ensure;
use pagelayer_core::FormatLevel;
use pagelayer_rpc::protocol::metadata::{GetFormatLevels, RaiseFormatLevel};
use pagelayer_rpc::{Request, RpcError};

use super::node::repeat_until_complete;
use crate::context::CommandContext;
use crate::observation::call_metadata_nodes;

pub async fn raise_level(context: &CommandContext) -> anyhow::Result<()> {
    let level = FormatLevel::NEWEST;
    context.cluster.refresh_view().await?;
    // The leader checks this too, unless it is itself of release 0.3.1.
    for (node, reply) in call_metadata_nodes(&context.cluster, &GetFormatLevels).await {
        ensure!(
            reply != Err(RpcError::unknown_method(GetFormatLevels::METHOD)),
            "metadata node {:?} runs a release that does not support format level {level}: upgrade it",
            node.name
        );
    }
    let level = repeat_until_complete(context, RaiseFormatLevel { level }).await?;
    context.print_report(&serde_json::json!({ "format_level": level }), || {
        format!("The cluster has format level {level}")
    })
}
