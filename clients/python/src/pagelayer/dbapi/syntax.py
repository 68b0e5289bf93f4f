"""What a statement reads, calls and writes, according to DuckDB's parser."""

from dataclasses import dataclass

import duckdb

from pagelayer.dbapi.macros import Macros
from pagelayer.dbapi.query_form import QueryForm
from pagelayer.dbapi.tree import Reads, Scope, TreeReader
from pagelayer.tokens import Tokens

PIVOT_WORDS = ("pivot", "pivot_wider", "unpivot", "pivot_longer")
QUERY_WORDS = ("select", "from", "with", "values", "table", "(", *PIVOT_WORDS)
WRITE_WORDS = ("insert", "update", "delete", "merge", "truncate")
CTE_PREFIX_WORDS = ("with", "recursive", ",")


@dataclass(kw_only=True)
class Syntax(Reads):
    tokens: Tokens
    verb: str = ""
    # For CREATE, DROP, ALTER and COMMENT: "table", "view" and so on.
    object_type: str = ""
    is_temporary: bool = False
    target: tuple[str, ...] = ()
    # The token index after the target's name.
    target_end: int = 0
    # The token indexes of the query whose rows the statement stores, if it stands alone.
    source: tuple[int, int] | None = None
    # False if it may read tables, but the parser does not tell which. It is then never split.
    has_tree: bool = True

    @property
    def has_nested_write(self) -> bool:
        return bool(self.written_paths)

    def depends_on_constants(self) -> bool:
        """Whether a constant names a table, as in FROM 'file.csv', or may be part of a type."""
        if any(reference.scope.casts for reference in self.references):
            return True
        names = {*self.target, *(part for item in self.references for part in item.path)}
        return any(
            token.is_constant
            and (
                token.text[0] not in "'.0123456789" or token.text[1:-1].replace("''", "'") in names
            )
            for token in self.tokens.items
        )


def analyze_statement(parser: duckdb.DuckDBPyConnection, tokens: Tokens, macros: Macros) -> Syntax:
    syntax = Syntax(tokens=tokens)
    verb_index = 0
    if tokens.get_word(0) == "with":
        verbs = (*WRITE_WORDS, "select", "from", "values", "table", *PIVOT_WORDS)
        verb_index = tokens.find_word(1, *verbs)
        # Most verbs are also valid names of a common table expression.
        while is_cte_name(tokens, verb_index):
            verb_index = tokens.find_word(verb_index + 1, *verbs)
    # After common table expressions, a query in parentheses has no verb outside them.
    syntax.verb = tokens.get_word(verb_index) or "(" * (verb_index > 0)
    read_target(syntax, verb_index)
    if form := convert_to_query(syntax, verb_index):
        if not (tree := form.parse_tree(parser)):
            form.convert_pivots()
            tree = form.parse_tree(parser)
        syntax.has_tree, syntax.has_star = bool(tree), form.has_implicit_star
        TreeReader(form, syntax, macros).visit_node(tree, Scope(is_output=True))
    return syntax


def is_cte_name(tokens: Tokens, index: int) -> bool:
    """The list of common table expressions may end with a comma, which the verb then follows."""
    if tokens.get_word(index - 1) not in CTE_PREFIX_WORDS:
        return False
    if tokens.get_word(index) in ("select", "from"):
        return False
    next_index = index + 1
    if tokens.get_word(next_index) == "(":
        next_index = tokens.find_word(next_index, ")") + 1
    return tokens.get_word(next_index) in ("as", "using")


def read_target(syntax: Syntax, verb_index: int) -> None:
    tokens, verb, index = syntax.tokens, syntax.verb, verb_index + 1
    if verb in ("create", "drop", "alter", "comment"):
        modifiers = ("or", "replace", "local", "temp", "temporary", "persistent", "unique")
        type_index = tokens.skip_words(index, *modifiers, "recursive", "secure", "on")
        words = {tokens.get_word(position) for position in range(index, type_index)}
        syntax.is_temporary = bool(words & {"temp", "temporary"})
        syntax.object_type = tokens.get_word(type_index)
        index = tokens.skip_words(type_index + 1, "if", "not", "exists")
        if verb == "create" and syntax.object_type in ("index", "trigger"):
            index = tokens.find_word(index, "on") + 1
    elif verb in ("insert", "merge"):
        index = tokens.find_word(index, "into") + 1
    elif verb in ("delete", "truncate"):
        index = tokens.skip_words(index, "from", "table")
    elif verb == "copy" and tokens.get_word(index) == "(":
        syntax.source = (index + 1, tokens.skip_group(index) - 1)
        return
    elif verb not in ("update", "copy"):
        return
    syntax.target, syntax.target_end = tokens.read_name(index)
    index = syntax.target_end
    if verb == "create" and syntax.object_type in ("table", "view"):
        index = tokens.find_word(index, "as") + 1
        end = len(tokens)
        if tokens.get_word(end - 1) == "data":
            end -= 2 * (tokens.get_word(end - 2) == "with") + 3 * (tokens.get_word(end - 2) == "no")
        syntax.source = (index, end) if index < end else None
    elif verb == "create" and syntax.object_type == "type":
        if tokens.get_word(index + 1) == "enum" and tokens.get_word(index + 3) in QUERY_WORDS:
            syntax.source = (index + 3, tokens.skip_group(index + 2) - 1)
    elif verb == "insert" and verb_index == 0:
        index += 2 * (tokens.get_word(index) in ("by", "as"))
        index += 2 * (tokens.get_word(index) == "by")
        if tokens.get_word(index + 1) not in QUERY_WORDS:
            index = tokens.skip_group(index)
        end = tokens.find_word(index, "returning", "conflict")
        while tokens.get_word(end) == "conflict" and tokens.get_word(end - 1) != "on":
            end = tokens.find_word(end + 1, "returning", "conflict")
        end -= tokens.get_word(end) == "conflict"
        # The target's columns give VALUES their types and defaults.
        is_query = tokens.get_word(tokens.skip_words(index, "(")) in set(QUERY_WORDS) - {"values"}
        syntax.source = (index, end) if is_query else None


def convert_to_query(syntax: Syntax, verb_index: int) -> QueryForm | None:
    """Returns None if the statement cannot read tables."""
    tokens, verb = syntax.tokens, syntax.verb
    form = QueryForm(tokens)
    if verb in ("insert", "update", "delete"):
        form.prefix, form.suffix = "WITH pagelayer_statement AS (", "\n) SELECT 1"
    elif verb == "merge":
        form.convert_merge(verb_index)
    elif verb == "call":
        form.replace_tokens(0, 1, "FROM")
    elif verb == "explain":
        form.replace_tokens(0, tokens.skip_words(1, "analyze", "analyse"))
    elif verb == "set" and tokens.get_word(1) == "variable":
        form.replace_tokens(0, 4, "SELECT")
    elif verb in ("create", "copy") and syntax.source:
        form.replace_tokens(0, syntax.source[0])
        form.replace_tokens(syntax.source[1], None)
    elif syntax.target or verb in ("set", "reset", "use"):
        return None
    return form
