//! A quick run without coverage guidance. `make fuzz` runs libFuzzer.

use pagelayer_fuzz::TARGETS;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const MUTATION_COUNT: usize = 3000;

fn mutate_input(random: &mut SmallRng, seed: &[u8]) -> Vec<u8> {
    let mut input = seed.to_vec();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=input.len());
        let end = input.len().min(start + random.random_range(0..4));
        let replacement = match random.random_range(0..4) {
            0 => vec![random.random(); end - start],
            1 => vec![0xff; random.random_range(0..10)],
            2 => seed[random.random_range(0..seed.len())..].to_vec(),
            _ => {
                input.truncate(start);
                continue;
            }
        };
        input.splice(start..end, replacement);
    }
    input
}

#[test]
fn every_parser_accepts_its_seeds_and_survives_their_mutations() {
    let mut random = SmallRng::seed_from_u64(0);
    for target in TARGETS {
        let mut rejected_count = 0;
        for seed in (target.create_seeds)() {
            assert!((target.parse)(&seed), "{} rejects {seed:?}", target.name);
            for _ in 0..MUTATION_COUNT {
                rejected_count += usize::from(!(target.parse)(&mutate_input(&mut random, &seed)));
            }
        }
        assert!(rejected_count > 0, "{} accepts everything", target.name);
    }
}
