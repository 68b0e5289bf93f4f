//! The state of a task in progress. The scan of another task can add to it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use super::history::{ScanHistory, TemplateId, TemplateRecord};
use super::parts::Part;
use super::results::OutputRows;
use super::statements::StatementOutput;
use super::task::{ScanError, ScanOutput, ScanPriority, ScanTask};

/// A *member* is the index of one of the task's outputs.
pub struct TaskProgress {
    pub task: ScanTask,
    history: Arc<ScanHistory>,
    /// One for each output.
    pub template_ids: Vec<TemplateId>,
    pub results: Mutex<Vec<OutputRows>>,
    /// A statement that it has shared with other tasks has failed, so it shares no further one.
    pub is_separate: AtomicBool,
}

impl TaskProgress {
    pub fn new(task: ScanTask, history: Arc<ScanHistory>) -> Arc<Self> {
        assert!(!task.row_groups.is_empty(), "a task needs a row group");
        let outputs = task.outputs.iter();
        let results = (outputs.clone()).map(|output| OutputRows::new(output.max_row_count));
        Arc::new(Self {
            template_ids: Vec::from_iter(outputs.map(|output| TemplateId::new(&task, output))),
            results: Mutex::new(results.collect()),
            is_separate: AtomicBool::new(false),
            history,
            task,
        })
    }

    pub fn update_records(&self, members: &[usize], update: impl Fn(&mut TemplateRecord)) {
        for &member in members {
            (self.history).update_record(self.template_ids[member], &update);
        }
    }

    pub fn fail_outputs(&self, members: &[usize], error: ScanError) {
        for &member in members {
            self.results.lock()[member].set_error(error.clone());
        }
    }

    /// `None` if the output needs no further statement.
    pub fn check_output(&self, member: usize) -> Option<TemplateRecord> {
        let record = self.history.get_record(self.template_ids[member]);
        if self.task.priority == ScanPriority::Publication
            && (record.is_costly || record.is_crash_suspect)
        {
            self.fail_outputs(&[member], ScanError::Deferred);
        }
        (!self.results.lock()[member].has_failed()).then_some(record)
    }

    /// Each is limited to the rows that the finished parts have left.
    pub fn list_outputs(&self, members: &[usize]) -> Vec<ScanOutput> {
        let results = self.results.lock();
        Vec::from_iter(members.iter().map(|&member| ScanOutput {
            max_row_count: results[member].free_row_count,
            ..self.task.outputs[member].clone()
        }))
    }

    /// Takes one of `outputs` for each member. Returns the postponed members.
    pub fn store_outputs(
        &self,
        part: &Part,
        members: &[usize],
        outputs: impl Iterator<Item = StatementOutput>,
    ) -> Vec<usize> {
        self.update_records(members, |record| record.is_crash_suspect = false);
        let (mut results, mut postponed) = (self.results.lock(), Vec::new());
        for (&member, output) in members.iter().zip(outputs) {
            match output {
                StatementOutput::Rows(batch) => results[member].add_rows(part, batch),
                StatementOutput::TooLarge => results[member].set_error(ScanError::TooManyRows),
                StatementOutput::Postponed => postponed.push(member),
            }
        }
        postponed
    }
}
