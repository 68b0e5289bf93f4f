"""Generates long values, and the SQL that the PostgreSQL port rewrites. None names a file.

In a template, each `@` is an expression and each `~` is the text of a string literal.
"""

import re

from tests.fuzz.inputs import INTEGERS, generate_text, mutate_sequence

# Around the limits of decimals, 16-bit lengths, Rust's format widths and the port's parser.
LENGTHS = [39, 77, 310, 4_000, 32_768, 65_536, 70_000, 140_000, 1_100_000]
# In these, `@` is a run of digits and `~` a run of other text.
LONG_VALUES = [
    *["@", "-@", "@e0", "@E+1", "@e-70000", "0.@", "@.@", "1e@", "1e-@", "{@e0}", "{@,@}", "@%"],
    *["@-01-01", "2027-01-08 00:00:00.@", "2027-01-08 12:00 ~", "2027-01-08 00:00+@", "@:00"],
    *["@ days", "1 ~", "P@D", "\\x@", '{"~"}', '{"a": @}', "[@]", '"~"', "~", "~", "~.~"],
]
REPEATED_TEXTS = [*"aé ,.{[(\"'\\%$", "\U0001f600", "YYYY", "1 day ", "NULL,", "\\001", "$1"]
SHORT_VALUES = [
    *["1", "12.50", "-0.004", "1.5E-7", "2027-01-08", "2027-01-08 04:05 PM EST", "1 day"],
    *["{1,2}", "\\xa1b2", "events", "main.events", "YYYY-MM-DD HH24:MI:SS.US", 'FMDay "é" IW'],
]
TYPES = [
    *["numeric"] * 4,
    *["DECIMAL", "numeric(38, 6)", "numeric[]", "float", "float(25)", "double precision", "int"],
    *["int[]", "text", "text[]", "varchar(3)", "char(3)", "character varying(0)", "bytea", "jsonb"],
    *["date", "timestamptz", "timestamp(3) with time zone", "time", "interval", "oid", "name"],
    *["regclass", "regtype", "regproc", "regnamespace", '"char"', "pg_catalog.int4", "int2vector"],
]
LEAVES = [
    *["id", "note", "$1", "$1", "'~'", "'~'", "1", "0.50", "1.5E-7", "NULL", "now()", "E'\\x41é'"],
    *["current_user", "session_user", "DECIMAL '~'", "INTERVAL '~'", "$é$~$é$", "U&'\\0041'"],
]
EXPRESSIONS = [
    *["(@)::TYPE"] * 4,
    *["CAST(@ AS TYPE)", "'~'::TYPE", "$1::TYPE", "TYPE '~'", "@ + @", "@ * @", "-@", "@ || @"],
    *["@ = @", "@ = ANY(@)", "@ <> ALL('~')", "@ IN (@, @)", "(@, @) = (@, @)", "@ IN $1"],
    *["(id, note) IN ((@, @), (@, @))", "@ BETWEEN @ AND @", "@ LIKE @", "@ AT TIME ZONE @"],
    *["coalesce(@, @)", "greatest(@, @)", "CASE WHEN id > 1 THEN @ ELSE @ END", "ARRAY[@, @]"],
    *["(@)[@]", "(SELECT @)", "sum(@)", "median(@)", "lag(@, 1, @) OVER ()", "@ COLLATE nocase"],
    *["percentile_cont(0.5) WITHIN GROUP (ORDER BY @)", "to_char(@, '~')", "to_char(now(), '~')"],
    *["to_date(@, '~')", "to_timestamp(@, '~')", "date_bin('~', now(), @)", "extract(day FROM @)"],
]
CATALOG_FUNCTIONS = """_pg_expandarray array_length array_lower array_remove array_upper btrim
    cardinality col_description current_schemas current_setting format format_type
    generate_subscripts has_column_privilege has_table_privilege json_build_object obj_description
    parse_ident pg_get_constraintdef pg_get_expr pg_get_indexdef pg_get_serial_sequence
    pg_get_userbyid pg_get_viewdef pg_relation_size pg_table_is_visible quote_ident quote_literal
    quote_nullable set_config to_regclass to_regnamespace to_regtype version"""
SELECT_ITEMS = [
    *["@"] * 8,
    *['@ AS "~"', "*", "* EXCLUDE (id)", "COLUMNS(*)", "COLUMNS(* EXCLUDE (id))"],
    *["unnest({'a': id, 'b': note})", "set_config('application_name', '~', false)"],
]
SOURCES = [
    *["events"] * 4,
    "(SELECT oid AS id, relname AS note FROM pg_catalog.pg_class) c",
    "(SELECT attnum AS id, attname AS note FROM pg_attribute WHERE attrelid = '~'::regclass) a",
    "events, pg_namespace",
    "(VALUES (1, 'a'), (@, @)) v(id, note)",
]
QUERIES = [
    *["SELECT ITEMS FROM SOURCE"] * 4,
    "SELECT ITEMS FROM SOURCE WHERE @",
    "SELECT ITEMS FROM SOURCE GROUP BY @ ORDER BY @ LIMIT $1",
    "SELECT id, note FROM SOURCE UNION ALL SELECT @, @",
    "SELECT ITEMS FROM SOURCE EXCEPT SELECT ITEMS FROM SOURCE",
    "WITH c AS (SELECT @ AS id, note FROM SOURCE) SELECT ITEMS FROM c",
    "COPY (SELECT ITEMS FROM SOURCE) TO STDOUT (FORMAT csv, NULL '~', HEADER)",
    'DECLARE "~" CURSOR WITH HOLD FOR SELECT ITEMS FROM SOURCE',
]
# Each is a prefix, a part that is repeated, and a suffix.
CHAINS = [
    *[("1", f" {operator} 1", "") for operator in ["+", "OR", "||", "UNION SELECT", ","]],
    *[("$1", part, "") for part in ["::numeric", "::varchar(3)", "[1]", " UNION SELECT '1'"]],
    *[("1 FROM events", part, "") for part in [" JOIN events", " JOIN pg_am ON true", ", pg_am"]],
    *[("", part, "1") for part in ["NOT ", "- ", "INTERVAL ", "CASE WHEN ", "coalesce($1, "]],
    *[("1 IN (1", ", $1", ")"), ("(1, 1) IN ((1, 1)", ", ($1, '1')", ")"), ("a", ".a", "")],
    *[("1::", "STRUCT(a ", "INT"), ("1::INT", "[]", ""), ("1", ", to_char(now(), 'DD')", "")],
]
# The port's tokenizer and sqlparser's do not agree on all of these.
SEPARATORS = [" "] * 4 + ["\N{NO-BREAK SPACE}", "\N{EM SPACE}", "\v", "/**/", "--\r"]


def generate_long_value(generator):
    length = generator.choice(LENGTHS)
    text = generator.choice(REPEATED_TEXTS)
    runs = {"@": generator.choice("0119") * length, "~": text * (length // len(text))}
    return re.sub("[@~]", lambda match: runs[match[0]], generator.choice(LONG_VALUES))


def generate_value(generator):
    choice = generator.random()
    if choice < 0.1:
        return generate_long_value(generator)
    if choice < 0.3:
        return generate_text(generator).replace("\0", "")
    return generator.choice(SHORT_VALUES)


def expand_template(generator, template, depth):
    def generate_part(match):
        match match[0]:
            case "~":
                return generate_value(generator).replace("'", "''")
            case "TYPE":
                type_name = generator.choice(TYPES)
                if generator.random() < 0.1:
                    return re.sub(r"\d+", str(generator.choice(INTEGERS)), type_name)
                return type_name
            case "ITEMS":
                part = ", ".join(generator.choices(SELECT_ITEMS, k=generator.randint(1, 3)))
            case "SOURCE":
                part = generator.choice(SOURCES)
            case _ if depth <= 0 or generator.random() < 0.3:
                part = generator.choice(LEAVES)
            case _ if generator.random() < 0.15:
                arguments = ", ".join("@" * generator.choice([0, 1, 1, 2, 2, 3]))
                part = f"{generator.choice(CATALOG_FUNCTIONS.split())}({arguments})"
            case _:
                part = generator.choice(EXPRESSIONS)
        return expand_template(generator, part, depth - (match[0] == "@"))

    return re.sub(r"[@~]|\b(TYPE|ITEMS|SOURCE)\b", generate_part, template)


def generate_chain(generator):
    prefix, part, suffix = generator.choice(CHAINS)
    count = generator.choice([30, 490, 1_900, 12_000, 24_000])
    chain = prefix + part.replace(" ", generator.choice(SEPARATORS)) * count + suffix
    # The port parses a statement that names the catalog, or has an untyped parameter.
    return f"SELECT {generator.choice(['(SELECT 1 FROM pg_am)', '$1 + 1'])}, {chain}"


def generate_rewritten_query(generator):
    if generator.random() < 0.1:
        return generate_chain(generator)
    sql = expand_template(generator, generator.choice(QUERIES), generator.randint(1, 3))
    if generator.random() < 0.2:
        tokens = re.findall(r"\w+|\W", sql)
        sql = "".join(mutate_sequence(generator, tokens, tokens))
    return sql
