"""Runs `pagelayer load` on generated files, for the tests of what it stores and refuses."""

import io
import urllib.error
import urllib.request
import uuid
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq


@dataclass
class Refusal:
    """The expectation that a load fails with `message` in its error, and stores nothing."""

    message: str


def encode_parquet(table):
    output = io.BytesIO()
    pq.write_table(table, output)
    return output.getvalue()


def encode_arrow(table, create_writer=pa.ipc.new_file):
    output = io.BytesIO()
    with create_writer(output, table.schema) as writer:
        writer.write_table(table)
    return output.getvalue()


def encode_form(parts):
    """`parts` are pairs of a content type and a text. The boundary is `B`."""
    head = '--B\r\nContent-Disposition: form-data; name="file"; filename="part"\r\nContent-Type: '
    texts = [f"{head}{content_type}\r\n\r\n{text}\r\n" for content_type, text in parts]
    return "".join([*texts, "--B--\r\n"]).encode()


class Loader:
    """Loads files from `directory` into the table `table_name`."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.table_name = f"load_{uuid.uuid4().hex}"

    def create_table(self, definition):
        self.cluster.execute(f"CREATE OR REPLACE TABLE {self.table_name} ({definition})")

    def write_file(self, name, contents):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return path

    def load(self, *arguments):
        return self.cluster.run_cli("load", self.table_name, *arguments, check=False)

    def post(self, body, content_type="text/csv"):
        """Returns the status and the body of the reply."""
        uri = self.cluster.endpoints.http_uris[self.cluster.get_active_gateway_index()]
        headers = {"Authorization": f"Bearer {self.cluster.endpoints.token}"}
        request = urllib.request.Request(
            f"{uri}/v1/load?table={self.table_name}", body, headers | {"Content-Type": content_type}
        )
        try:
            with urllib.request.urlopen(request, timeout=120) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read().decode()

    def get_rows(self, columns="*"):
        """The rows as text. A missing table has none."""
        name = self.table_name
        if not self.cluster.execute(f"SELECT 1 FROM duckdb_tables() WHERE table_name = '{name}'"):
            return []
        return self.cluster.execute(
            f"SELECT COLUMNS(*)::VARCHAR FROM (SELECT {columns} FROM {name})"
        )

    def check(self, definition, contents, expected, *options, columns="*"):
        """Loads one file or a list of files into a table of `definition`, or else a new one."""
        if definition:
            self.create_table(definition)
        files = contents if isinstance(contents, list) else [contents]
        paths = [self.write_file(f"part-{index}", file) for index, file in enumerate(files)]
        result = self.load(*paths, *options)
        if isinstance(expected, Refusal):
            assert (result.returncode, self.get_rows(columns)) == (1, []), result.stderr
            assert expected.message in result.stderr
        else:
            assert (result.returncode, self.get_rows(columns)) == (0, expected), result.stderr
