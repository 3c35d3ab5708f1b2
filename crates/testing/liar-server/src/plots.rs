//! Which plot a liar follows at each time.

use std::str::FromStr;
use std::time::SystemTime;

use liar::Plot;
use rand::SeedableRng;
use rand::rngs::StdRng;

/// About two elections.
const SECONDS_PER_PLOT: u64 = 2;

#[derive(Clone)]
pub enum Plots {
    Named(Plot),
    /// They go by the wall clock, so that two processes with one seed change together.
    Random {
        seed: u64,
        period: u64,
    },
}

impl Plots {
    pub fn first(&self) -> Plot {
        match self {
            Self::Named(plot) => plot.clone(),
            Self::Random { .. } => Plot::always(&[]),
        }
    }

    /// The next, if it is due.
    pub fn poll(&mut self) -> Option<Plot> {
        let Self::Random { seed, period } = self else { return None };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SECONDS_PER_PLOT;
        (std::mem::replace(period, now) != now).then(|| {
            let plot = Plot::draw(&mut StdRng::seed_from_u64(*seed ^ now));
            eprintln!("now follows {plot:?}");
            plot
        })
    }
}

impl FromStr for Plots {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let random = text.parse().ok().map(|seed| Self::Random { seed, period: 0 });
        random.or_else(|| Plot::named(text).map(Self::Named)).ok_or("there is no such plot")
    }
}
