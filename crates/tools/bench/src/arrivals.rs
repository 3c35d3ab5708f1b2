//! When requests are due: a Poisson process, whose rate may jump during bursts.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::Args;

/// Yields times since the start of the warm-up, until the run's end.
pub struct Arrivals<'a> {
    args: &'a Args,
    rng: SmallRng,
    now_seconds: f64,
}

impl<'a> Arrivals<'a> {
    pub fn new(args: &'a Args, rng: SmallRng) -> Self {
        Self { args, rng, now_seconds: 0.0 }
    }

    /// A burst closes each period of the measured time.
    fn rate_now(&self) -> f64 {
        let Args { rate, burst_rate, burst_every, burst_for, warm_up, .. } = *self.args;
        let phase = (self.now_seconds - warm_up.as_secs_f64()) % burst_every.as_secs_f64();
        let bursting = phase >= (burst_every - burst_for).as_secs_f64();
        burst_rate.filter(|_| bursting).unwrap_or(rate).get().into()
    }
}

impl Iterator for Arrivals<'_> {
    type Item = Duration;

    /// Draws at the highest rate and thins out, which is exact across a change of rate.
    fn next(&mut self) -> Option<Duration> {
        let peak = f64::from(self.args.peak_rate());
        loop {
            self.now_seconds += self.rng.sample::<f64, _>(Exp1) / peak;
            if self.rng.random_bool(self.rate_now() / peak) {
                let due = Duration::from_secs_f64(self.now_seconds);
                return (due < self.args.warm_up + self.args.duration).then_some(due);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn each_second_gets_its_rate() {
        let line = "bench --endpoints=x:1 --rate=10000 --warm-up=1s --duration=4s \
                    --burst-rate=50000 --burst-every=2s";
        let matches = Args::augment_args(clap::Command::new("bench"))
            .get_matches_from(line.split_whitespace());
        let args = Args::from_arg_matches(&matches).unwrap();
        let mut counts = [0_u32; 5];
        for due in Arrivals::new(&args, SmallRng::seed_from_u64(1)) {
            counts[due.as_secs() as usize] += 1;
        }
        assert_eq!(counts.map(|count| (count + 1000) / 2000 * 2), [10, 10, 50, 10, 50]);
    }
}
