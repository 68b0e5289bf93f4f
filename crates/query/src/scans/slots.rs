//! Bounds the statements that scan at once, and orders the waiting ones by priority, then by arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::task::ScanPriority;

pub struct ScanSlots(Mutex<SlotQueue>);

struct SlotQueue {
    free_count: usize,
    /// The further slots that [`ScanPriority::Background`] may take.
    free_background_count: usize,
    arrival_count: u64,
    waiters: BTreeMap<(ScanPriority, u64), oneshot::Sender<ScanSlot>>,
}

/// Dropping it frees the slot.
pub struct ScanSlot {
    slots: Option<Arc<ScanSlots>>,
    priority: ScanPriority,
}

impl SlotQueue {
    fn free_slot(&mut self, priority: ScanPriority) {
        self.free_count += 1;
        self.free_background_count += usize::from(priority == ScanPriority::Background);
    }
}

impl ScanSlots {
    pub fn new(slot_count: usize, background_slot_count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(SlotQueue {
            free_count: slot_count,
            free_background_count: background_slot_count,
            arrival_count: 0,
            waiters: BTreeMap::new(),
        })))
    }

    pub async fn acquire_slot(self: &Arc<Self>, priority: ScanPriority) -> ScanSlot {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            queue.arrival_count += 1;
            let key = (priority, queue.arrival_count);
            queue.waiters.insert(key, sender);
            self.wake_waiters(&mut queue);
        }
        receiver.await.expect("the queue keeps each sender")
    }

    fn wake_waiters(self: &Arc<Self>, queue: &mut SlotQueue) {
        while queue.free_count > 0
            && let Some(waiter) = queue.waiters.first_entry()
            && let (priority, _) = *waiter.key()
            && let is_background = priority == ScanPriority::Background
            && (!is_background || queue.free_background_count > 0)
        {
            let (sender, slots) = (waiter.remove(), Some(self.clone()));
            queue.free_count -= 1;
            queue.free_background_count -= usize::from(is_background);
            if let Err(mut slot) = sender.send(ScanSlot { slots, priority }) {
                // Its drop would lock the queue again.
                slot.slots = None;
                queue.free_slot(priority);
            }
        }
    }
}

impl Drop for ScanSlot {
    fn drop(&mut self) {
        if let Some(slots) = self.slots.take() {
            let mut queue = slots.0.lock();
            queue.free_slot(self.priority);
            slots.wake_waiters(&mut queue);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::ScanPriority::*;
    use super::*;

    #[test]
    fn urgent_waiter_is_first_and_a_cancelled_one_keeps_no_slot() {
        let slots = ScanSlots::new(2, 1);
        let acquire = |priority| Box::pin(slots.acquire_slot(priority));
        let background_slot = acquire(Background).now_or_never().unwrap();
        let mut background = acquire(Background);
        assert!((&mut background).now_or_never().is_none());
        let request_slot = acquire(Request).now_or_never().unwrap();
        let mut publication = acquire(Publication);
        assert!((&mut publication).now_or_never().is_none());
        assert!(acquire(Request).now_or_never().is_none());
        drop(background_slot);
        let _publication_slot = publication.now_or_never().unwrap();
        assert!((&mut background).now_or_never().is_none());
        drop(request_slot);
        assert!(background.now_or_never().is_some());
    }
}
