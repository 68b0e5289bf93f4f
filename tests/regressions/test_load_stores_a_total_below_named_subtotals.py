"""A labeled row of totals is refused, whatever the labels of the subtotals above it are."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize("suffix", ["Summe", "Ergebnis"])
def test_total_below_subtotals_is_refused(shared_cluster, tmp_path, suffix):
    contents = (
        f"region,amount\nKiel,10\nBremen,21\nNord {suffix},31\n"
        f"Ulm,5\nPassau,7\nSued {suffix},12\nGesamtergebnis,43\n"
    )
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("is the sum of the values"))


def test_subtotal_of_one_row_is_recognized_by_the_end_of_its_label(shared_cluster, tmp_path):
    contents = "name,amount\nRoma,10\nSubtotale,10\nMilano,7\nComo,5\nSubtotale,12\nTotale,22\n"
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("is the sum of the values"))


def test_zeros_are_no_subtotal(shared_cluster, tmp_path):
    contents = "name,amount\nAral,0\nEsso,0\nJet,0\nShell,4\nBP,6\nTotal,5\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("6",)], columns="count(*)")


@pytest.mark.parametrize(
    "rows",
    [
        "Kiel,10;Nord Ergebnis,10;Ulm,7;Passau,5;Sued Ergebnis,12;Gesamtergebnis,22",
        "a,10;b,21;N Total,31;c,7;d,5;S Total,12;EU Total,43;"
        "e,3;f,6;W Total,9;US Total,9;Grand Total,52",
        "North,31;a,10;b,21;South,12;c,7;d,5;Total,43",
        "a,10.33;b,20.33;North,30.67;c,7.33;d,5.33;South,12.67;Total,43.33",
        "a,10;b,21;North,31;c,5;Total,36",
    ],
    ids=["group of one row", "two levels", "above their rows", "rounded", "only some groups"],
)
def test_total_below_other_subtotals_is_refused(shared_cluster, tmp_path, rows):
    contents = "name,amount\n" + rows.replace(";", "\n") + "\n"
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("is the sum of the values"))


@pytest.mark.parametrize("row_count", range(2, 9))
def test_name_below_equal_values_is_data(shared_cluster, tmp_path, row_count):
    rows = "".join(f"Station {'ABCDEFGH'[index]},1.80\n" for index in range(row_count))
    contents = f"name,price\n{rows}Total,1.80\n"
    expected = [(str(row_count + 1),)]
    Loader(shared_cluster, tmp_path).check(None, contents, expected, columns="count(*)")


def test_name_beside_half_of_the_sum_is_data(shared_cluster, tmp_path):
    contents = (
        "name,price,pumps\nShell,1.79,4\nAral,1.82,6\nEsso,1.8,4\nJet,1.75,6\nTotal,1.81,10\n"
    )
    Loader(shared_cluster, tmp_path).check(None, contents, [("5",)], columns="count(*)")


def test_label_that_a_later_row_repeats_is_data(shared_cluster, tmp_path):
    rows = "".join(
        f"2026-01-0{day},{channel},{count}\n"
        for day in (1, 2, 3)
        for channel, count in [("web", day * 3), ("app", day + 1), ("Total", day * 4 + 1)]
    )
    contents = f"day,channel,visits\n{rows}"
    Loader(shared_cluster, tmp_path).check(None, contents, [("9",)], columns="count(*)")
