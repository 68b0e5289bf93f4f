"""Superset adds a query service, browses it, and draws a chart. Run by `make test-superset`."""

import os
import subprocess

from harness.tools import REPOSITORY_ROOT

SUPERSET_DIRECTORY = os.environ.get("SUPERSET_DIRECTORY", ".tools/superset")
BINARY_DIRECTORY = REPOSITORY_ROOT / SUPERSET_DIRECTORY / "bin"
SCHEME = "pagelayer:"
CONFIG = 'SECRET_KEY = "a-key-that-only-this-test-uses-0123456789"\nWTF_CSRF_ENABLED = False\n'
SCRIPT = """
import sys
from superset.app import create_app

client = create_app().test_client()

def call_api(path, **body):
    response = client.open(f"/api/v1/{path}", method="POST" if body else "GET", json=body or None)
    assert response.status_code < 300, (path, response.text)
    return response.json

login = call_api("security/login", username="admin", password="admin", provider="db")
client.environ_base["HTTP_AUTHORIZATION"] = f"Bearer {login['access_token']}"
database_id = call_api("database/", database_name="freight", sqlalchemy_uri=sys.argv[1])["id"]
assert sorted(call_api(f"database/{database_id}/schemas/")["result"]) == ["main", "sales"]
tables = call_api(f"database/{database_id}/tables/?q=(schema_name:main)")["result"]
assert [table["value"] for table in tables] == ["carriers", "events", "prices", "shipments"]
table = call_api(f"database/{database_id}/table_metadata/?name=shipments&schema=main")
assert len(table["columns"]) == 7
table = call_api(f"database/{database_id}/table_metadata/?name=carriers&schema=main")
assert ["name"] in [index["column_names"] for index in table["indexes"]], table
dataset_id = call_api("dataset/", database=database_id, schema="main", table_name="shipments")["id"]
axis = {"columnType": "BASE_AXIS", "label": "month", "sqlExpression": "sent_at", "timeGrain": "P1M"}
query = {
    "columns": [axis],
    "metrics": [{"expressionType": "SQL", "sqlExpression": "sum(price)", "label": "total"}],
    "filters": [{"col": "sent_at", "op": "TEMPORAL_RANGE", "val": "2026-01-01 : 2026-02-01"}],
}
chart = call_api("chart/data", datasource={"id": dataset_id, "type": "table"}, queries=[query])
assert chart["result"][0]["data"] == [{"month": 1767225600000, "total": 12.5}], chart
reply = call_api(
    "sqllab/execute/", database_id=database_id, schema="main", sql="SELECT name FROM carriers"
)
assert reply["data"] == [{"name": "North"}, {"name": "South"}], reply
sql = "SELECT id FROM range(600) AS ids(id) "
sql += "QUALIFY row_number() OVER (PARTITION BY floor(id / 10.0) ORDER BY id DESC) = 1"
reply = call_api("sqllab/execute/", database_id=database_id, schema="main", sql=sql, queryLimit=100)
assert sorted(row["id"] for row in reply["data"]) == list(range(9, 600, 10)), reply
dataset = {"database": database_id, "schema": "main", "table_name": "latest", "sql": sql}
query = {"metrics": [{"expressionType": "SQL", "sqlExpression": "count(*)", "label": "total"}]}
source = {"id": call_api("dataset/", **dataset)["id"], "type": "table"}
chart = call_api("chart/data", datasource=source, queries=[query])
assert chart["result"][0]["data"] == [{"total": 60}], chart
"""


def test_superset_browses_and_draws_a_chart(postgres_uri, tmp_path):
    config_path = tmp_path / "superset_config.py"
    config_path.write_text(CONFIG)
    environment = {**os.environ, "SUPERSET_HOME": tmp_path, "SUPERSET_CONFIG_PATH": config_path}
    account = [f"--{name}=admin" for name in ("username", "firstname", "lastname", "password")]
    for program, *arguments in [
        ["superset", "db", "upgrade"],
        ["superset", "fab", "create-admin", *account, "--email=admin@example.com"],
        ["superset", "init"],
        ["python", "-c", SCRIPT, postgres_uri.replace("postgresql:", SCHEME)],
    ]:
        subprocess.run([BINARY_DIRECTORY / program, *arguments], env=environment, check=True)
