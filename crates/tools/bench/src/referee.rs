//! The one thread that hears of every start and end, and passes them to the checker and the tally.
//!
//! A start is queued before its request is sent, and an end after its answer came. So an end that
//! precedes a start in the queue did so in real time too, and no clock decides what is wrong.

use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use crate::checker::Checker;
use crate::operation::{Operation, Outcome};
use crate::progress::Progress;
use crate::record::OperationId;
use crate::tally::{Tally, Timing};
use crate::watchers::Watchers;
use crate::workload::Feedback;

/// Polling spares the senders a system call to wake this thread for each event.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub enum Event {
    Began(Operation),
    Ended { id: OperationId, operation: Operation, outcome: Outcome, timing: Timing },
}

/// Returns once every operation has ended.
pub fn watch(
    inbox: Receiver<Event>,
    start: Instant,
    checker: &mut Checker,
    tally: &mut Tally,
    feedback: &Feedback,
    watchers: &Watchers,
) {
    let progress = Progress::new("run", tally.planned().as_secs(), "s");
    let mut shown = 0;
    loop {
        match inbox.try_recv() {
            Ok(Event::Began(operation)) => drop(checker.begin(operation)),
            Ok(Event::Ended { id, operation, outcome, timing }) => {
                checker.end(id, &outcome);
                tally.count(operation, &outcome, timing);
                watchers.expect(id, operation, &outcome);
                if let Ok(answer) = &outcome {
                    feedback.learn(operation, answer);
                }
            }
            Err(TryRecvError::Empty) => std::thread::sleep(POLL_INTERVAL),
            Err(TryRecvError::Disconnected) => return,
        }
        if start.elapsed().as_secs() > shown {
            shown += 1;
            progress.show(shown, &tally.take_recent(), checker.wrong_answers());
        }
    }
}
