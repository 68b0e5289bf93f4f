//! Decides which aggregations share a cube. The decision affects only speed.

use crate::attributes::Attribute;

/// A cube that is this much smaller than its input costs little to aggregate again.
const TARGET_REDUCTION_FACTOR: f32 = 3.0;
const MIN_REDUCTION_FACTOR: f32 = 2.0;
const MAX_SAMPLE_ROW_COUNT: usize = 8192;

/// Some aggregations, and the union of their attributes.
#[derive(Debug)]
pub struct Cube {
    pub members: Vec<usize>,
    pub attributes: Vec<usize>,
    estimated_row_count: f32,
}

pub struct Packer {
    row_count: usize,
    /// The source and the cardinality of each attribute.
    attributes: Vec<(usize, f32)>,
    source_cardinalities: Vec<f32>,
}

/// The number of equally frequent values that would give about as many groups as values with these
/// frequencies. A few late rows have most of the distinct times, but add few groups.
fn estimate_cardinality(frequencies: &[u32]) -> f32 {
    let root_sum: f32 = frequencies.iter().map(|&count| (count as f32).sqrt()).sum();
    (root_sum * root_sum / frequencies.iter().sum::<u32>().max(1) as f32).max(1.0)
}

impl Packer {
    /// For each source, `dimensions` has the codes of the rows, and a code of the source for each of
    /// those. It is empty for a source that no member uses.
    pub fn new<'a>(
        row_count: usize,
        dimensions: impl Iterator<Item = (&'a [u32], &'a [u32])>,
        attributes: &[Attribute],
    ) -> Self {
        // An odd step meets all values of a column that has a period of a power of 2.
        let step = row_count.div_ceil(MAX_SAMPLE_ROW_COUNT) | 1;
        let mut source_cardinalities = Vec::new();
        let samples = Vec::from_iter(dimensions.map(|(codes, source_codes)| {
            let mut frequencies = vec![0; source_codes.len()];
            (codes.iter().step_by(step)).for_each(|&code| frequencies[code as usize] += 1);
            source_cardinalities.push(estimate_cardinality(&frequencies));
            Vec::from_iter(
                source_codes
                    .iter()
                    .zip(frequencies)
                    .filter(|(_, count)| *count > 0),
            )
        }));
        let estimate_attribute = |attribute: &Attribute| {
            let sample = &samples[attribute.source_index];
            let mut frequencies = vec![
                0;
                if sample.is_empty() {
                    0
                } else {
                    attribute.codes.code_count
                }
            ];
            for &(&code, count) in sample {
                frequencies[attribute.get_code(code) as usize] += count;
            }
            (attribute.source_index, estimate_cardinality(&frequencies))
        };
        Self {
            row_count,
            attributes: attributes.iter().map(estimate_attribute).collect(),
            source_cardinalities,
        }
    }

    /// The groups by the attributes of both lists, if the sources are independent.
    fn estimate_groups(&self, first: &[usize], second: &[usize], products: &mut Vec<f32>) -> f32 {
        products.clear();
        products.resize(self.source_cardinalities.len(), 1.0);
        let further = second.iter().filter(|index| !first.contains(index));
        for &index in first.iter().chain(further) {
            let (source_index, cardinality) = self.attributes[index];
            products[source_index] *= cardinality;
        }
        (products.iter().zip(&self.source_cardinalities))
            .map(|(product, &cardinality)| product.min(cardinality))
            .product()
    }

    /// Each of `members` is in exactly one cube. `attributes` has those of each aggregation.
    pub fn pack_cubes(&self, members: &[usize], attributes: &[Vec<usize>]) -> Vec<Cube> {
        let (mut products, row_count) = (Vec::new(), self.row_count as f32);
        let mut members = Vec::from_iter(members.iter().map(|&member| {
            (
                self.estimate_groups(&attributes[member], &[], &mut products),
                member,
            )
        }));
        members.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut cubes = Vec::<Cube>::new();
        for (group_count, member) in members {
            let own_attributes = &attributes[member];
            let candidates = cubes.iter_mut().filter_map(|cube| {
                let count = self.estimate_groups(&cube.attributes, own_attributes, &mut products);
                let limit = (cube.estimated_row_count).max(row_count / TARGET_REDUCTION_FACTOR);
                // A cube costs its growth, and the member then reads all of its rows.
                let cost = 2.0 * count - cube.estimated_row_count;
                (count <= limit.min(row_count / MIN_REDUCTION_FACTOR))
                    .then_some((cube, count, cost))
            });
            match candidates.min_by(|left, right| left.2.total_cmp(&right.2)) {
                Some((cube, count, _)) => {
                    cube.members.push(member);
                    cube.attributes.extend(own_attributes);
                    cube.attributes.sort_unstable();
                    cube.attributes.dedup();
                    cube.estimated_row_count = count;
                }
                None => cubes.push(Cube {
                    members: vec![member],
                    attributes: own_attributes.clone(),
                    estimated_row_count: group_count,
                }),
            }
        }
        cubes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rare_values_add_little_to_a_cardinality() {
        assert_eq!(estimate_cardinality(&[100; 9]), 9.0);
        assert!(estimate_cardinality(&[10_000, 1, 1, 1, 1, 1, 0]) < 1.2);
    }

    #[test]
    fn attributes_of_one_source_share_a_cube_and_large_groupings_do_not() {
        let packer = Packer {
            row_count: 1000,
            attributes: vec![(0, 5.0), (0, 5.0), (1, 900.0), (2, 2.0)],
            source_cardinalities: vec![6.0, 900.0, 2.0],
        };
        let attributes = [vec![0], vec![1, 3], vec![2], vec![2], vec![]];
        let cubes = packer.pack_cubes(&[0, 1, 2, 3, 4], &attributes);
        let members = Vec::from_iter(cubes.iter().map(|cube| &*cube.members));
        assert_eq!(members, [&[2][..], &[3], &[1, 0, 4]]);
        assert_eq!(cubes[2].estimated_row_count, 12.0);
    }
}
