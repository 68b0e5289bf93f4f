//! Targets for the text that users supply.

use pagelayer_core::SnapshotSelector;
use pagelayer_engine_protocol::files::DecimalSeparator;

use crate::{Target, dates, file_request, numbers};

fn convert_seeds(seeds: &[&str]) -> Vec<Vec<u8>> {
    seeds.iter().map(|seed| seed.as_bytes().to_vec()).collect()
}

pub const SNAPSHOT_NAME: Target = Target {
    name: "snapshot_name",
    create_seeds: || {
        convert_seeds(&[
            "latest",
            "2027-01-08T10:00:00.5+01:00",
            "freight/snapshots/7/freight.duckdb.wal",
            "freight/at/2027-01-08T10:00:00Z/snapshot_id",
        ])
    },
    parse: |input| {
        let text = String::from_utf8_lossy(input);
        let selector = text.parse::<SnapshotSelector>();
        let path = file_request::FilePath::parse(&text);
        // Error messages print the selector.
        if let Ok(SnapshotSelector::At(time)) = &selector {
            assert_eq!(time.to_string().parse().ok(), Some(*time), "{text:?}");
        }
        selector.is_ok() || path.is_some()
    },
};

pub const RANGE_HEADER: Target = Target {
    name: "range_header",
    create_seeds: || convert_seeds(&["bytes=0-4095", "bytes=-10", "bytes=7-", "\"12-ab\""]),
    parse: |input| {
        const FILE_BYTES: u64 = 12_288;
        let text = String::from_utf8_lossy(input);
        let range = file_request::parse_range(&text, FILE_BYTES);
        assert!(
            (range.as_ref()).is_none_or(|range| range.start < range.end && range.end <= FILE_BYTES)
        );
        range.is_some() || file_request::parse_entity_tag(&text).is_some()
    },
};

pub const SPREADSHEET_CELL: Target = Target {
    name: "spreadsheet_cell",
    create_seeds: || {
        convert_seeds(&[
            "Mon, 8th January 2027 10:15:30,5 pm +01:00",
            "2027-01-08 10:15:30.123456",
            "08.01.27",
            "(1,234,567.89)",
            "\u{2212}1\u{a0}234,5e-3",
        ])
    },
    parse: |input| {
        let text = String::from_utf8_lossy(input);
        let _ = (dates::is_iso_date(&text), dates::is_canonical_date(&text));
        let date = dates::parse_date(&text);
        for order in dates::DATE_ORDERS {
            // The rewritten form means the same date in every order.
            let mut output = String::new();
            if let Some(date) = &date
                && date.write_to(order, &mut output).is_some()
            {
                let rewritten = dates::parse_date(&output).and_then(|date| date.resolve(order));
                assert_eq!(rewritten, date.resolve(order), "{text:?}");
            }
        }
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        let numbers = separators.map(|separator| numbers::parse_number(&text, separator));
        date.is_some() || numbers.iter().any(Option::is_some)
    },
};
