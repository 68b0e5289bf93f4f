# Native cells

**Problem.** In 0.3.1 a warm panel ran one statement that scanned its window's edge and the new row groups, and merged them with about 850 cached rows: 14 of its 31 ms of CPU. A template was filled in the background from its second request on, while its requests scanned the whole window again.

**Decision.** The service merges cells itself. It keeps edges as rows that DuckDB has evaluated, merges each window's interior once for each snapshot, and does both before the publication. A template's first request is its fill. docs/internals/incremental-refresh.md describes it.

Unless it says otherwise, a run is `bench dashboards panels --quick` at 9.6 refreshes a second, on four cores that compilers kept fully busy. So CPU times are comparable, and wall times are too high. Each figure is one run.
The plan cache, the prepared final statement and the shared scan arrived at the same time, so **this part has no end-to-end gain of its own**; the stage times below are its own.

## Designs considered

| Option | Outcome |
| --- | --- |
| Subtract the rows that leave a window | Rejected on paper: minima, maxima and sums of doubles cannot be subtracted |
| A key dictionary for each template | Rejected on paper: it only grows, as a series' keys pass, and would need its own eviction. Each merge codes its keys anew instead |
| One sorted list of edge rows for each window | Rejected on paper: each seal would rebuild it. Edges belong to a row group's fingerprint, so they outlive snapshots |
| Edge rows without tiers | A request would add half of a cell, which is up to 250,000 rows at 28,000 rows/s. With tiers of small cells it adds a few hundred |
| Predict a window from the table's newest time, as 0.3.1 did | Replaced by the clock: windows also move between seals, and on tables that get no rows |
| Requests store their result as an interior | Rejected on paper: a moving start never selects the same times again. Only maintenance builds interiors |

## Results

| In 50 s of warm load, with 242 templates | |
| --- | --- |
| Incremental requests that needed no scan | 1,144 of 1,149, and 1,129 of those had an interior |
| Mean wall time in the cells, for all requests below 3 ms, and from 3 to 30 ms | 0.02 and 0.25 ms. Only 43% of all requests are incremental |
| Cells, edges and trees | 816 MB, of which 285 are edges |
| For each seal, rows times templates: new cells; row groups scanned for edges | 25 million; 9 million |
| A seal's preparation | 0.78 s of wall time at the median, so the publication did not wait for all of it |
| The service and its engines, with all other panels | 7.2 ms of CPU a panel |

## What failed

| Observation | Cause | Change |
| --- | --- | --- |
| 19 of 344 panels ran in full, and the engines used 0.85 cores | One row group with sparse old rows had more than one group for each four rows, which rejected the whole series. 0.3.1 had scanned that row group at each request instead | A scan may use the rows that earlier ones have left. No panel was rejected, and the engines used 0.29 cores |
| A first view's scan served 1.5 templates | Each panel claimed 64 row groups as soon as its own first scan had ended | Requests take turns, and steps grow: 3.6 templates. The first views took 60 instead of 80 CPU-seconds in the engines, although they filled 18% more rows |
| A query with `now()` in a joined table's filter crashed the scan worker at each request | Each request had a new template, so the quarantine never matched | A text whose templates do not recur loses its first fills |
| With the dense load below, the service grew to 6 GB, and a refresh took 4.4 s at the median | One round loaded 29 s of edge rows for all 55 templates at once, and new cells waited for it. Tests also shared the cores | A round has about 3 million edge rows, for the earliest bounds, after the cells. The next run had idle cores, so only its memory is comparable |

## Dense edges

`--jobs 1 --rows-per-second 28000 --history-seconds 600 --dashboards 12 --window-rows 8000000`, for 30 s on mostly idle cores: every window is five minutes long, and starts among 28,000 rows a second.
A refresh took 4.6 ms at the median, 11 at p90 and 270 at worst. 20 of 931 incremental requests waited for an edge. The service and its engines used 9.0 ms of CPU a panel, and the service peaked at 2.6 GB, without reaching its budget.

## `--reuse-min-rows`

Four tables with 1.4 million rows and 400 new ones a second, and 40 dashboards, for 40 s. The three runs were concurrent.

| Value | CPU-seconds | Refresh p50 / p90, ms | Service's memory, MB | CPU-seconds of the first views |
| --- | --- | --- | --- | --- |
| 500,000 | 17.6 | 21 / 49 | 122 | 6.4 |
| **50,000** | 8.2 | 9 / 23 | 350 | 11.6 |
| 1 | 8.0 | 9 / 24 | 345 | 11.6 |

A window counts whole row groups, so the last two differ only for tables of under 50,000 rows.

## What remains

- **A rewritten last row group is scanned whole.** A seal appends about 25,000 rows to a table here, but a template scans 102,000. Fingerprints cannot show that the old row group is a prefix of the new one; the gateway would have to say so, or leave small row groups alone for longer.
- **A tree is derived from its predecessor, but finding the changed row groups still compares all fingerprints,** without hashing them. The layout itself is also read for all row groups of a changed table.
- **Very late rows need no scan only while each is alone in its bucket.** Loading the edges of all windows for the first time scanned about 20 row groups for each template.
- **Edge rows are as wide as DuckDB returns their keys,** with 8 bytes for each time. A dense template keeps 17 MB of them.
- A join to a small dimension still runs in the final statement, not as a mapping of group codes.
