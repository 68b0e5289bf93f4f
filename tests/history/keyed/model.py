"""The rows that the database must have, and the replies that a keyed write may get."""

import collections
from typing import NamedTuple


class ViolationError(AssertionError):
    """A reply or a table's contents break a promise."""


class Key(NamedTuple):
    table_name: str
    row_id: int

    def __str__(self):
        return f"{self.table_name}-{self.row_id}"


class Model:
    def __init__(self):
        # The commit sequence of the write that stored each row.
        self.rows = {}
        # The keys whose rows a `table restore` has removed at some time.
        self.discarded_keys = set()
        self.counts = collections.Counter()

    def apply_reply(self, key, reply, has_unknown_attempt, previous_sequence):
        """`previous_sequence` is the highest commit sequence of a row before the first attempt."""
        stored_sequence, sequence = self.rows.get(key), reply.get("commit_sequence")
        if "error" in reply:
            kind = "refused"
            is_correct = reply["reason"] == "key_reused" and key in self.discarded_keys
            is_correct &= stored_sequence is None or reply["outcome"] == "unknown"
        elif stored_sequence is not None:
            kind = "duplicate"
            is_correct = reply["is_duplicate"] and sequence == stored_sequence
        else:
            kind = "stored"
            is_correct = has_unknown_attempt or not reply["is_duplicate"]
            is_correct &= sequence > previous_sequence
            self.rows[key] = sequence
        if not is_correct:
            raise ViolationError(
                f"{key} got {reply}; stored_sequence={stored_sequence}, "
                f"previous_sequence={previous_sequence}, has_unknown_attempt={has_unknown_attempt}"
            )
        self.counts[kind] += 1

    def get_rows_at(self, commit_sequence):
        return {key: sequence for key, sequence in self.rows.items() if sequence <= commit_sequence}

    def restore_table(self, table_name, source_rows):
        rows = {key: value for key, value in self.rows.items() if key.table_name != table_name}
        rows |= {key: value for key, value in source_rows.items() if key.table_name == table_name}
        self.discarded_keys |= self.rows.keys() - rows.keys()
        self.rows = rows

    def list_undone_keys(self, table_name, source_rows):
        """Returns the keys of `table_name` in `source_rows` whose writes the database lacks."""
        keys = [key for key in source_rows if key.table_name == table_name]
        return [key for key in keys if self.rows.get(key) != source_rows[key]]


def check_rows(description, expected_keys, actual_rows):
    expected = collections.Counter(list(expected_keys))
    actual = collections.Counter(Key(*row) for row in actual_rows)
    if actual != expected:
        missing, extra = (
            list(map(str, sorted(keys))) for keys in (expected - actual, actual - expected)
        )
        raise ViolationError(
            f"{description} lacks {len(missing)} rows {missing[:5]}, "
            f"and has {len(extra)} unexpected or repeated rows {extra[:5]}"
        )
