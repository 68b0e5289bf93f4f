"""Halts a gateway with `log_lost`, and resumes it with `pagelayer recover`."""

import json
import urllib.error
import urllib.request

from tests.test_recovery import stop_gateways, wait_for_problem, wipe_storage_nodes


def trim_log(cluster):
    """The second seal trims the log to its open segment."""
    cluster.seal()
    cluster.seal()


def halt_and_recover(cluster, output_directory):
    """Drops the unsealed writes, and returns the report. Only gateway-0 runs afterwards."""
    stop_gateways(cluster)
    wipe_storage_nodes(cluster, cluster.get_process_names("storage")[:2])
    wait_for_problem(cluster, "log_lost")
    cluster.restart_process("gateway-0")
    return cluster.run_cli_json("recover", "--output-dir", output_directory, "--yes")


def write_and_recover(cluster, output_directory, write, is_write_sealed):
    """Calls `write` on a trimmed log, and recovers. Returns its result, and the report."""
    trim_log(cluster)
    result = write()
    if is_write_sealed:
        trim_log(cluster)
    return result, halt_and_recover(cluster, output_directory)


def call_gateway(cluster, path, body=None, headers=None):
    """Returns the status, the headers and the JSON body of the active gateway's HTTP reply."""
    uri = cluster.endpoints.http_uris[cluster.get_active_gateway_index()]
    headers = {"authorization": f"Bearer {cluster.endpoints.token}", **(headers or {})}
    request = urllib.request.Request(uri + path, body and body.encode(), headers)
    try:
        reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, None, 60)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return reply.status, reply.headers, json.load(reply)
