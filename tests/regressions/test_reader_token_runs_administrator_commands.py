"""A reader token can neither remove a problem from `status` nor list other tokens."""

from harness import wait_until
from harness.commands import run_cli
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_outcome,
)


def test_reader_cannot_forget_a_query_service(cluster):
    def list_problem_codes():
        problems = cluster.get_status()["problems"]
        return [problem["code"] for problem in problems if problem["subject"] == "query-0"]

    wait_until(lambda: "query-0" in str(cluster.get_status()), "the service has reported")
    cluster.pause_process("query-0")
    wait_until(lambda: "query_service_down" in list_problem_codes(), "the service is down", 90, 0.2)
    config_path = cluster.get_writer_config().with_name("reader.toml")
    result = run_cli(config_path, "node", "forget", "query-0", check=False)
    codes = list_problem_codes()
    check_outcome(result.returncode != 0 and "query_service_down" in codes, (result.stdout, codes))


def test_limited_token_cannot_list_other_tokens(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    config_path = cluster.directory / "dashboard.toml"
    cluster.run_cli("token", "create", "payroll-job", "--role=writer", "--allow=hr.salaries")
    options = ["--role=reader", "--allow=main.events", "--output", config_path]
    cluster.run_cli("token", "create", "dashboard", *options)
    output = run_cli(config_path, "token", "list", check=False).stdout
    check_outcome("payroll-job" not in output, output)
