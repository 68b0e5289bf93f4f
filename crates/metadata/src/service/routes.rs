//! Maps each request to a Raft command, a read or a handler.

use std::sync::Arc;

use pagelayer_rpc::Router;
use pagelayer_rpc::protocol::metadata::*;

use super::Service;
use super::time_lookup::GetWallTime;
use crate::state::Command;

pub fn add_routes(router: &mut Router, service: &Arc<Service>) {
    /// Requests that are one command each.
    macro_rules! add_writes {
        ($($name:ident),*) => {$(
            router.add_route(service, async |service, request: $name| {
                service.write(Command::$name(request.into())).await
            });
        )*};
    }
    macro_rules! add_handlers {
        ($($name:ident => $method:ident),* $(,)?) => {$(
            router.add_route(service, async |service, request: $name| {
                service.$method(request).await
            });
        )*};
    }
    macro_rules! add_handlers_with_principal {
        ($($name:ident => $method:ident),* $(,)?) => {$(
            router.add_route_with_principal(service, async |service, caller, request: $name| {
                service.$method(&caller, request).await
            });
        )*};
    }
    macro_rules! add_handlers_with_format_level {
        ($($name:ident => $method:ident),* $(,)?) => {$(
            router.add_route_with_format_level(service, async |service, level, request: $name| {
                service.$method(level, request).await
            });
        )*};
    }
    add_writes!(
        DrainStorageNode,
        CreateToken,
        CloneDatabase,
        ReleaseGateway,
        StartLogSegment,
        CloseLogSegment,
        MoveLogReplica,
        TagSnapshot,
        UntagSnapshot,
        BeginUpload,
        CommitCompaction,
        UpdateLease,
        ReleaseLease,
        RevokeLease
    );
    add_handlers!(
        CheckStorageNodeDrained => check_storage_node_drained,
        CheckStorageNodeFilled => check_storage_node_filled,
        RemoveStorageNode => remove_storage_node,
        AddMetadataNode => add_metadata_node,
        RemoveMetadataNode => remove_metadata_node,
        RemoveRedundantMetadataNode => remove_redundant_metadata_node,
        RevokeToken => revoke_token,
        RaiseFormatLevel => raise_format_level,
        CreateDatabase => create_database,
        DropDatabase => drop_database,
        GetStatus => get_status,
        RelayCancellation => relay_cancellation,
        WatchCancellations => watch_cancellations,
        GetReports => get_reports,
        GetActiveGateway => get_active_gateway,
        ListGateways => list_gateways,
        GetGatewaySilence => get_gateway_silence,
        GetRecoveryState => get_recovery_state,
        ListLogs => list_logs,
        CommitSeal => commit_seal,
        CommitReplacement => commit_replacement,
        GetSnapshot => get_snapshot,
        ReportSealProgress => report_seal_progress,
        GetLatest => get_latest,
        WatchDatabase => watch_database,
        ReportReadiness => report_readiness,
        ListSnapshots => list_snapshots,
        ListLeases => list_leases,
        AnnounceQueryService => announce_query_service,
        RenewUpload => renew_upload,
        SetPeerAddress => set_peer_address,
    );
    add_handlers_with_format_level!(
        RegisterStorageNode => register_storage_node,
        ReportStorageNode => report_storage_node,
        AcquireGateway => acquire_gateway,
        RenewGateway => renew_gateway,
    );
    add_handlers_with_principal!(
        CreateLease => create_lease,
        RenewLease => renew_lease,
        ListPeers => list_peers,
        ReportGateway => report_gateway,
        ReportMount => report_mount,
        ReportQueryService => report_query_service,
    );
    router
        .add_route_with_principal(service, async |service, caller, request: WatchCluster| {
            let mut view = service.watch_cluster(request).await?;
            // Only processes with an unlimited token authenticate other tokens.
            if let Some(view) = view.as_mut().filter(|_| caller.allowed_tables.is_some()) {
                view.tokens.retain(|token| token.name == caller.token_name);
            }
            Ok(view)
        })
        .add_route(service, async |service, request: EndUpload| {
            (service.write(Command::EndUploads(vec![request.epoch]))).await
        })
        .add_route(service, async |service, _: GetLeaseDuration| {
            let duration = service.get_settings().lease_duration;
            service.read(|_| Ok(duration)).await
        })
        .add_route(service, async |service, GetFormatLevels| {
            service.get_format_levels()
        })
        .add_route(service, async |service, GetWallTime| {
            (
                service.startup_check.node_id,
                service.context.environment.wall_time(),
            )
        })
        .add_route(service, async |service, _: GetLiveRoots| {
            service.read(|state| Ok(state.get_live_roots())).await
        });
    add_monitoring_routes(router, service);
}

/// Every node answers these from its own memory.
fn add_monitoring_routes(router: &mut Router, service: &Arc<Service>) {
    router.add_route_with_principal(
        service,
        async |service, caller, report: ReportProcessHealth| {
            let now = service.context.environment.wall_time();
            service.health.lock().insert_report(&caller, report, now)
        },
    );
    router.add_route(service, async |service, request: GetHealthReports| {
        let now = service.context.environment.wall_time();
        Ok((service.health.lock()).collect_reports(&request.database_name, now))
    });
    router.add_route(service, async |service, report: ReportStatements| {
        service.statements.lock().insert_report(report)
    });
    router.add_route_with_principal(
        service,
        async |service, caller, request: ListServiceStatements| {
            Ok((service.statements.lock()).list_statements(&caller, &request.database_name))
        },
    );
    router.add_route_with_principal(
        service,
        async |service, caller, request: CancelServiceStatement| {
            (service.statements.lock()).cancel_statement(&caller, &request)
        },
    );
    router.add_route_with_principal(
        service,
        async |service, caller, request: ListTopTemplates| {
            Ok((service.statements.lock().templates).list_top_templates(&caller, &request))
        },
    );
}
