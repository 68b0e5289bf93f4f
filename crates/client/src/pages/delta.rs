//! A page as a zstd frame whose prefix is made of parts of pages that the receiver holds.
//! Only transfers use this form; see journal/page-deltas.md.

use bytes::Bytes;
use pagelayer_core::{CorruptPage, EncodedPage, MAX_PAGE_BYTES, PageRef};
use pagelayer_rpc::protocol::storage::{MAX_BASE_COUNT, PageDelta, PageSlice};
use zstd::zstd_safe::{CCtx, CParameter, DCtx};

const MAX_PREFIX_BYTES: usize = 1 << 20;
/// The window covers the prefix and the page, and the hash table has room for most of the prefix.
const PARAMETERS: [CParameter; 3] = [
    CParameter::CompressionLevel(1),
    CParameter::WindowLog(21),
    CParameter::HashLog(17),
];

/// Returns those of `bases` that `get_page` has and that fit, and their concatenated bytes.
fn build_prefix(
    bases: &[PageSlice],
    get_page: impl Fn(&PageRef) -> Option<Bytes>,
) -> (Vec<PageSlice>, Vec<u8>) {
    let (mut used_bases, mut prefix) = (Vec::new(), Vec::new());
    for base in bases.iter().take(MAX_BASE_COUNT) {
        if let Some(plain) = get_page(&base.page)
            && let Some(bytes) = plain.get(base.start as usize..base.end as usize)
            && prefix.len() + bytes.len() <= MAX_PREFIX_BYTES
        {
            prefix.extend_from_slice(bytes);
            used_bases.push(*base);
        }
    }
    (used_bases, prefix)
}

/// Takes about a millisecond for a default-size block.
pub fn encode_delta(
    plain: &Bytes,
    bases: &[PageSlice],
    get_page: impl Fn(&PageRef) -> Option<Bytes>,
) -> PageDelta {
    let (bases, prefix) = build_prefix(bases, get_page);
    let compress = || {
        let (mut context, mut frame) = (CCtx::try_create()?, Vec::with_capacity(plain.len()));
        for parameter in PARAMETERS {
            context.set_parameter(parameter).ok()?;
        }
        context.ref_prefix(&prefix).ok()?;
        let length = context.compress2(&mut frame, plain).ok()?;
        (length < plain.len()).then(|| Bytes::copy_from_slice(&frame))
    };
    match compress() {
        Some(bytes) => PageDelta { bases, bytes },
        None => PageDelta {
            bases: Vec::new(),
            bytes: plain.clone(),
        },
    }
}

/// Returns the plain bytes after verifying them against `page` (I2).
pub fn decode_delta(
    delta: &PageDelta,
    page: &PageRef,
    get_page: impl Fn(&PageRef) -> Option<Bytes>,
) -> Result<Bytes, CorruptPage> {
    let (mut plain, length) = (delta.bytes.clone(), page.length as usize);
    if plain.len() < length && length <= MAX_PAGE_BYTES {
        let (_, prefix) = build_prefix(&delta.bases, get_page);
        let decompress = || {
            let (mut context, mut buffer) = (DCtx::try_create()?, Vec::with_capacity(length));
            context.ref_prefix(&prefix).ok()?;
            context.decompress(&mut buffer, &delta.bytes).ok()?;
            Some(Bytes::from(buffer))
        };
        plain = decompress()
            .filter(|plain| plain.len() == length)
            .ok_or(CorruptPage(page.id))?;
    }
    EncodedPage(plain).decode(page)
}

#[cfg(test)]
mod tests {
    use pagelayer_core::{Checksum, PageId};

    use super::*;

    #[test]
    fn delta_is_small_and_decodes_only_to_the_right_bytes() {
        let old = Bytes::from_iter(
            (0..16_384u32).flat_map(|index| Checksum::compute(&index.to_le_bytes()).0),
        );
        let mut new = old[100..].to_vec();
        new.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        let (page, new) = (PageRef::new(PageId::default(), &new), Bytes::from(new));
        let create_base = |start, end| PageSlice {
            page: PageRef::new(PageId::default(), &old),
            start,
            end,
        };
        let bases = [
            create_base(9, 3),
            create_base(0, u32::MAX),
            create_base(0, old.len() as u32),
        ];

        let delta = encode_delta(&new, &bases, |_| Some(old.clone()));
        assert_eq!(delta.bases, bases[2..]);
        assert!(delta.bytes.len() < new.len() / 20, "{}", delta.bytes.len());
        assert_eq!(
            decode_delta(&delta, &page, |_| Some(old.clone())),
            Ok(new.clone())
        );
        for base in [None, Some(Bytes::from(vec![0; old.len()]))] {
            assert!(decode_delta(&delta, &page, |_| base.clone()).is_err());
        }

        let whole_page = encode_delta(&new, &bases, |_| None);
        assert_eq!(decode_delta(&whole_page, &page, |_| None), Ok(new));
    }
}
