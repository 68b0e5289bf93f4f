//! The second stage: appends file records in capture order, each once its pages are durable (I5).

use pagelayer_client::{ClientError, LogWriter};
use tokio::sync::{mpsc, oneshot};

use super::Volume;
use super::record::FileRecord;
use super::seal::SealJob;

pub(super) enum AfterLogging {
    Reply(oneshot::Sender<()>),
    Seal(Box<SealJob>),
}

pub(super) struct PreparedCapture {
    /// `None` if the files have not changed since the previous capture.
    pub record: Option<FileRecord>,
    pub next_step: AfterLogging,
}

impl Volume {
    pub(super) async fn run_log_stage(
        self,
        log: LogWriter,
        mut captures: mpsc::Receiver<PreparedCapture>,
        output: mpsc::Sender<Box<SealJob>>,
    ) -> Result<(), ClientError> {
        while let Some(capture) = captures.recv().await {
            if let Some(record) = capture.record {
                self.append_file_record(&log, record, &capture.next_step)
                    .await?;
            }
            // A failed send means that the caller has left or the term has ended.
            match capture.next_step {
                AfterLogging::Reply(reply) => drop(reply.send(())),
                AfterLogging::Seal(mut seal) => {
                    seal.file_position = log.next_position();
                    drop(output.send(seal).await);
                }
            }
        }
        Ok(())
    }

    async fn append_file_record(
        &self,
        log: &LogWriter,
        record: FileRecord,
        next_step: &AfterLogging,
    ) -> Result<(), ClientError> {
        let environment = &self.0.cluster.context().environment;
        let last_sequence = (record.0.iter().flat_map(|file| &file.pages))
            .filter(|(_, page)| page.id.epoch == self.0.epoch)
            .map(|(_, page)| page.id.sequence)
            .max();
        let fragments = record.encode_fragments();
        environment.crash_point("commit.before_pages_durable").await;
        if let Some(sequence) = last_sequence {
            self.0.page_writer.wait_durable(sequence + 1).await?;
        }
        environment.crash_point("commit.before_file_record").await;
        let mut fragments = fragments.into_iter().peekable();
        while let Some(fragment) = fragments.next() {
            log.wait_for_capacity().await;
            metrics::counter!("pagelayer_gateway_logged_bytes_total", "kind" => "files")
                .increment(fragment.len() as u64);
            match (fragments.peek(), next_step) {
                // A commit record or a confirmation usually follows at once.
                (None, AfterLogging::Reply(_)) => log.append_deferred(fragment),
                _ => log.append(fragment),
            };
        }
        environment.crash_point("commit.after_file_record").await;
        Ok(())
    }
}
