//! Decides which outputs share a statement, and what follows a statement's failure.
//!
//! An error of a shared scan never becomes the result of an output. Its templates are divided until
//! the one that has caused it is alone, and only that one's own SQL can fail it.

use std::collections::BTreeMap;

use super::history::TemplateRecord;
use super::task::{Grain, ScanOutput};

/// It bounds the select list, and the templates that a crash makes suspects.
pub const MAX_SHARED_OUTPUT_COUNT: usize = 256;

/// One statement. The numbers are indexes of a task's outputs.
#[derive(Debug, PartialEq, Eq)]
pub enum Job {
    Shared {
        members: Vec<usize>,
        /// It searches for the cause of an error, so it evaluates all rows for each member.
        is_search: bool,
    },
    OwnSql(usize),
}

impl Job {
    pub fn create_shared(members: Vec<usize>) -> Self {
        let is_search = false;
        Self::Shared { members, is_search }
    }

    pub fn get_members(&self) -> &[usize] {
        match self {
            Self::Shared { members, .. } => members,
            Self::OwnSql(member) => std::slice::from_ref(member),
        }
    }
}

/// The rows of edges are selected by one time column, and grouped by exact times. So only the outputs
/// with equal results of this share a scan.
pub fn get_edge_column(output: &ScanOutput) -> Option<&String> {
    let is_edge = matches!(output.grain, Grain::Rows { .. });
    (output.query.get_scan_template()?.time_column_sql.as_ref()).filter(|_| is_edge)
}

/// The jobs for the outputs that have a record, to be taken from the end: shared ones first.
pub fn list_jobs(outputs: &[ScanOutput], records: &[Option<TemplateRecord>]) -> Vec<Job> {
    let (mut jobs, mut groups) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (index, (output, record)) in outputs.iter().zip(records).enumerate() {
        let Some(record) = record else { continue };
        match output.query.get_scan_template() {
            Some(_) if record.needs_own_sql() => jobs.push(Job::OwnSql(index)),
            None => jobs.push(Job::OwnSql(index)),
            Some(_) if record.is_crash_suspect => jobs.push(Job::create_shared(vec![index])),
            Some(_) => groups
                .entry(get_edge_column(output))
                .or_default()
                .push(index),
        }
    }
    let chunks = (groups.values()).flat_map(|members| members.chunks(MAX_SHARED_OUTPUT_COUNT));
    jobs.extend(chunks.map(|members| Job::create_shared(members.to_vec())));
    jobs
}

/// The jobs that follow an error of a shared scan of `members`.
pub fn divide_members(members: &[usize]) -> Vec<Job> {
    if let [member] = *members {
        return vec![Job::OwnSql(member)];
    }
    let halves = members.chunks(members.len().div_ceil(2));
    Vec::from_iter(halves.map(|half| Job::Shared {
        members: half.to_vec(),
        is_search: true,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn division_ends_with_the_own_sql_of_only_the_failing_member() {
        let (mut jobs, failing) = (vec![Job::create_shared((0..100).collect())], 37);
        let (mut finished, mut own_sql, mut statement_count) = (Vec::new(), Vec::new(), 0);
        while let Some(job) = jobs.pop() {
            statement_count += 1;
            match job {
                Job::OwnSql(member) => own_sql.push(member),
                Job::Shared { members, .. } if members.contains(&failing) => {
                    jobs.extend(divide_members(&members));
                }
                Job::Shared { members, .. } => finished.extend(members),
            }
        }
        finished.sort_unstable();
        assert_eq!(
            finished,
            Vec::from_iter((0..100).filter(|member| *member != failing))
        );
        assert!(own_sql == [failing] && statement_count <= 16);
    }
}
