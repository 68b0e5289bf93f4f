"""Generates queries in which parameters and numeric casts get a common type with other values."""

from .cases import Case, Table

EXACT_COLUMNS = ["c_int2", "c_int4", "c_int8", "c_numeric"]
ORDERED_COLUMNS = [*EXACT_COLUMNS, "c_float8", "c_date", "c_timestamp", "c_timestamptz", "c_text"]
# `{}` is a value of the column's type.
SET_QUERIES = [
    "SELECT COLUMN AS result FROM samples OPERATOR SELECT {}",
    "SELECT {} AS result OPERATOR SELECT COLUMN FROM samples",
    "(SELECT COLUMN AS result FROM samples) OPERATOR (SELECT {}) OPERATOR SELECT {} FROM samples",
    "SELECT max(x) AS result FROM (SELECT id, COLUMN AS x FROM samples OPERATOR SELECT 1, {}) AS a",
    "WITH a AS (SELECT COLUMN AS result FROM samples OPERATOR SELECT {}) SELECT * FROM a",
    "SELECT CASE WHEN id < 5 THEN COLUMN ELSE {} END AS result FROM samples",
    "SELECT coalesce(nullif(COLUMN, {}), {}) AS result FROM samples",
]
OPERATORS = ["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]
NUMBERS = [
    *("COLUMN::numeric", "CAST(COLUMN AS DECIMAL)", "NULL::numeric", "{}::numeric", "c_numeric"),
    *("0.087226", "COLUMN::numeric * 1.5", "c_float8::numeric", "id::numeric + COLUMN"),
]
NUMBER_QUERIES = [
    "SELECT LEFT AS result FROM samples OPERATOR SELECT RIGHT FROM samples",
    "SELECT CASE WHEN id < 6 THEN LEFT ELSE RIGHT END AS result FROM samples",
    "SELECT coalesce(LEFT, RIGHT) AS result FROM samples",
    "SELECT greatest(LEFT, RIGHT) AS result FROM samples",
    "SELECT unnest(ARRAY[LEFT, RIGHT]) AS result FROM samples",
    "SELECT id AS result FROM samples WHERE id = 0 OR LEFT IN (SELECT RIGHT FROM samples)",
]


class CommonTypeTable(Table):
    def generate_case(self):
        choose = self.random.choice
        if self.random.random() < 0.5:
            case = self.fill_template(choose(SET_QUERIES), choose(ORDERED_COLUMNS))
        else:
            left, right = (
                self.fill_template(choose(NUMBERS), choose(EXACT_COLUMNS)) for _ in range(2)
            )
            sql = choose(NUMBER_QUERIES).replace("LEFT", left.sql).replace("RIGHT", right.sql)
            case = Case(sql, left.parameters + right.parameters)
        return Case(
            case.sql.replace("OPERATOR", choose(OPERATORS)) + " ORDER BY 1", case.parameters
        )
