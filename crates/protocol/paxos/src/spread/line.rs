//! A [`Line`] holds one sender's messages, in order, until all that they name has come.

use std::collections::VecDeque;
use std::time::Duration;

use crate::leader::Timing;
use crate::share::Handle;

pub struct Line<M>(VecDeque<Waiting<M>>);

struct Waiting<M> {
    message: M,
    came_at: Duration,
    is_whole: bool,
    has_asked: bool,
}

impl<M> Default for Line<M> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<M> Line<M> {
    pub fn push(&mut self, message: M, now: Duration) {
        self.0.push_back(Waiting { message, came_at: now, is_whole: false, has_asked: false });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the messages that may go on. `fill` puts in what has come, and returns what has not.
    ///
    /// `ask` is told of that once, after 10 ms by default: a piece that is merely overtaken comes
    /// sooner than an answer could. A message that still waits after half a silence is dropped.
    pub fn advance(
        &mut self,
        mut fill: impl FnMut(&mut M) -> Vec<Handle>,
        mut ask: impl FnMut(&M, Vec<Handle>),
        timing: Timing,
        now: Duration,
    ) -> Vec<M> {
        for waiting in self.0.iter_mut().filter(|it| !it.is_whole) {
            let missing = fill(&mut waiting.message);
            waiting.is_whole = missing.is_empty();
            let is_late = !waiting.is_whole && now >= waiting.came_at + timing.heartbeat / 5;
            if is_late && !std::mem::replace(&mut waiting.has_asked, true) {
                ask(&waiting.message, missing);
            }
        }
        let is_over = |it: &mut Waiting<M>| it.is_whole || now > it.came_at + timing.silence / 2;
        let over = std::iter::from_fn(|| self.0.pop_front_if(is_over));
        over.filter(|it| it.is_whole).map(|it| it.message).collect()
    }
}
