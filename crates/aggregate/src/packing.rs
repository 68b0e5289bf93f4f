//! Decides which aggregations share a cube. The decision affects only speed.

use std::cmp::Reverse;

/// A cube that is this much smaller than its input costs little to aggregate again.
const TARGET_REDUCTION_FACTOR: u64 = 4;

/// An attribute's source, and the number of its values.
#[derive(Clone, Copy)]
pub struct Cardinality {
    pub source_index: usize,
    pub code_count: usize,
}

/// Some aggregations, and the union of their attributes.
#[derive(Debug)]
pub struct Cube {
    pub members: Vec<usize>,
    pub attributes: Vec<usize>,
    /// At least its number of rows.
    max_row_count: u64,
}

pub struct Packer<'a> {
    /// One for each attribute.
    pub cardinalities: &'a [Cardinality],
    /// The codes of each source in the input.
    pub source_code_counts: Vec<usize>,
    pub row_count: usize,
}

impl Packer<'_> {
    /// An upper bound of the groups by the attributes of both lists.
    fn estimate_groups(&self, first: &[usize], second: &[usize], products: &mut Vec<u64>) -> u64 {
        products.clear();
        products.resize(self.source_code_counts.len(), 1);
        let further = second.iter().filter(|index| !first.contains(index));
        for &index in first.iter().chain(further) {
            let cardinality = self.cardinalities[index];
            let product = &mut products[cardinality.source_index];
            *product = product.saturating_mul(cardinality.code_count as u64);
        }
        (products.iter().zip(&self.source_code_counts))
            .map(|(&product, &code_count)| product.min(code_count as u64).max(1))
            .fold(1, u64::saturating_mul)
    }

    /// Each of `members` is in exactly one cube. A cube with several has at most half of the input's
    /// rows. `attributes` has those of each aggregation.
    pub fn pack_cubes(&self, members: &[usize], attributes: &[Vec<usize>]) -> Vec<Cube> {
        let (mut products, row_count) = (Vec::new(), self.row_count as u64);
        let mut members = Vec::from_iter(members.iter().map(|&member| {
            let group_count = self.estimate_groups(&attributes[member], &[], &mut products);
            (Reverse(group_count), member)
        }));
        members.sort_unstable();
        let mut cubes = Vec::<Cube>::new();
        for (Reverse(group_count), member) in members {
            let own_attributes = &attributes[member];
            let candidates = cubes.iter_mut().filter_map(|cube| {
                let count = self.estimate_groups(&cube.attributes, own_attributes, &mut products);
                let limit = cube.max_row_count.max(row_count / TARGET_REDUCTION_FACTOR);
                (count <= limit.min(row_count / 2)).then_some((cube, count))
            });
            // A cube costs its growth, and each member then reads all of its rows.
            match candidates.min_by_key(|(cube, count)| 2 * count - cube.max_row_count) {
                Some((cube, count)) => {
                    cube.members.push(member);
                    cube.attributes.extend(own_attributes);
                    cube.attributes.sort_unstable();
                    cube.attributes.dedup();
                    cube.max_row_count = count;
                }
                None => cubes.push(Cube {
                    members: vec![member],
                    attributes: own_attributes.clone(),
                    max_row_count: group_count,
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
    fn attributes_of_one_source_share_a_cube_and_large_groupings_do_not() {
        let cardinalities =
            [(0, 5), (0, 5), (1, 900), (2, 2)].map(|(source_index, code_count)| Cardinality {
                source_index,
                code_count,
            });
        let packer = Packer {
            cardinalities: &cardinalities,
            source_code_counts: vec![6, 900, 2],
            row_count: 1000,
        };
        let attributes = [vec![0], vec![1, 3], vec![2], vec![2], vec![]];
        let cubes = packer.pack_cubes(&[0, 1, 2, 3, 4], &attributes);
        let members = Vec::from_iter(cubes.iter().map(|cube| &*cube.members));
        assert_eq!(members, [&[2][..], &[3], &[1, 0, 4]]);
        assert_eq!(cubes[2].max_row_count, 12);
    }
}
