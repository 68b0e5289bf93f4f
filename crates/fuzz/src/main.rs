//! The libFuzzer entry point. The first byte of an input selects the target.

#![no_main]

use pagelayer_fuzz::TARGETS;

/// Adds each target's valid inputs to the corpus, which is the first argument.
fn write_seeds() {
    let directory = std::env::args().nth(1).expect("a corpus directory");
    for (target_index, target) in TARGETS.iter().enumerate() {
        for (index, seed) in (target.create_seeds)().into_iter().enumerate() {
            let input = [vec![target_index as u8], seed].concat();
            std::fs::write(format!("{directory}/{}-{index}", target.name), input)
                .expect("the corpus directory is writable");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    if let Some((selector, input)) = input.split_first() {
        (TARGETS[usize::from(*selector) % TARGETS.len()].parse)(input);
    }
});
