//! Says what links, disks, memory and time a [`Load`] needs, machine by machine.

use std::fmt::{self, Formatter};

use bytesize::ByteSize;

use super::needs::{CALL_BYTES, Load, Needs};
use crate::{Cluster, Node, Role};

const MONTH_SECONDS: f64 = 30.4 * 86_400.0;

pub struct Cost<'a> {
    cluster: &'a Cluster,
    load: Load,
    needs: Needs<'a>,
}

impl<'a> Cost<'a> {
    pub fn new(cluster: &'a Cluster, load: Load) -> Self {
        Self { cluster, load, needs: Needs::new(cluster, load) }
    }

    fn links(&self, f: &mut Formatter) -> fmt::Result {
        let Load { writes_per_second, record_bytes, .. } = self.load;
        let (record, sharing) = (size(record_bytes as f64), self.cluster.sharing);
        writeln!(
            f,
            "\nLinks, for a peak of {writes_per_second} writes/s of {record}, by {sharing}"
        )?;
        let (rate, shards) = (self.needs.peak_rate(), self.cluster.shards());
        let dealt = rate * self.needs.share * self.cluster.quorums().acceptors() as f64;
        let (keepers, held) =
            (self.cluster.keepers().count() as f64, self.most_shards(Role::Keeper));
        let copies = shards[0].keepers.len() as f64;
        // The busier direction, in normal service.
        let keepers_rate = if shards.len() == 1 {
            writeln!(f, "  A keeper receives {}.", flow(rate))?;
            let each = (dealt + (copies - 1.0) * rate) / copies;
            if self.needs.has_values {
                writeln!(f, "  It sends {}, if clients call all keepers evenly.", flow(each))?;
            }
            writeln!(f, "  One that takes every call sends {}.", flow(dealt + rate))?;
            rate.max(if self.needs.has_values { each } else { dealt + rate })
        } else {
            let leads = (shards.len() as f64 / keepers).ceil();
            // A keeper passes on the calls for shards that it does not hold.
            let passed = rate * (shards.len() as f64 - held) / keepers;
            let sent = |leads| leads * (dealt + (copies - 1.0) * rate) + passed;
            writeln!(
                f,
                "  If keys and clients are spread evenly, the busiest keeper has {held} shards:"
            )?;
            writeln!(f, "    it receives {};", flow(held * rate + passed))?;
            writeln!(f, "    leading {leads} of them, it sends {};", flow(sent(leads)))?;
            writeln!(f, "    leading all, as failures can make it, up to {}.", flow(sent(held)))?;
            sent(leads).max(held * rate + passed)
        };
        let received = self.most_shards(Role::Acceptor) * self.needs.share * rate;
        writeln!(f, "  {} receives {}.", self.one(Role::Acceptor), flow(received))?;
        let reads = writes_per_second as f64 * self.load.reads_per_write;
        let answers = reads * record_bytes as f64 / keepers;
        if answers > 0.0 {
            writeln!(f, "  Answers to reads add {} to what a keeper sends.", flow(answers))?;
        }
        for (role, rate) in [(Role::Keeper, keepers_rate + answers), (Role::Acceptor, received)] {
            if rate > self.needs.link_rate() {
                let (link, needed) = (self.load.link_megabits, flow(rate));
                let node = self.one(role);
                writeln!(f, "  WARNING: {link} Mbit/s is too thin a link. {node} needs {needed}.")?;
            }
        }
        if !self.needs.has_values {
            let least = size(self.cluster.tuning.separate_value_bytes as f64);
            writeln!(
                f,
                "  Records under {least} are rewritten with their headers, which can double all traffic."
            )?;
        }
        Ok(())
    }

    fn providers(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "\nProviders' traffic, for a mean of {} writes/s", self.load.mean())?;
        let (received, sent) = self.needs.acceptor_traffic();
        for zone in self.cluster.zones().iter().filter(|zone| !zone.trusted) {
            let nodes = self.cluster.nodes().iter().filter(|it| it.zone == zone.name);
            let seats = nodes.map(|it| self.shards_of(it)).sum::<usize>() as f64;
            let peak = flow(seats * self.needs.share * self.needs.peak_rate());
            let [received, sent] = [received, sent].map(|it| size(seats * it * MONTH_SECONDS));
            writeln!(
                f,
                "  {}: {received} in and {sent} out each month, and {peak} at the peak.",
                zone.name
            )?;
        }
        Ok(())
    }

    fn machines(&self, f: &mut Formatter) -> fmt::Result {
        let (needs, reserve) = (&self.needs, self.cluster.tuning.reserve_bytes as f64);
        writeln!(f, "\nMachines, for {} of live records", size(self.load.live_bytes as f64))?;
        let held = self.most_shards(Role::Keeper);
        let disk = size(held * (needs.log_bytes() + needs.index_bytes()) + reserve);
        let memory = size(needs.keeper_memory(held));
        writeln!(f, "  {} needs {disk} of disk, and {memory} of memory.", self.one(Role::Keeper))?;
        let index = size(held * needs.index_bytes() / 2.0);
        writeln!(f, "  With {index} more memory, no lookup in its index waits for the disk.")?;
        let disk =
            size(self.most_shards(Role::Acceptor) * needs.share * needs.log_bytes() + reserve);
        writeln!(
            f,
            "  {} needs {disk} of disk, and under 500 MB of memory.",
            self.one(Role::Acceptor)
        )?;
        // A standby must be able to lead, and two keepers to take the calls of three.
        let keepers = self.cluster.keepers().count() as f64;
        let led = (self.cluster.shards().len() as f64 / (keepers - 1.0)).ceil().min(held);
        let keeper = needs.keeper_cores(held, led, 1.0 / (keepers - 1.0));
        let acceptor = needs.acceptor_cores(self.most_shards(Role::Acceptor));
        let history = size(needs.history_bytes() * self.cluster.shards().len() as f64);
        let reach = span(needs.history_time());
        writeln!(f, "  That allows for {history} of history: {reach} at the mean rate.")?;
        writeln!(f, "  At the peak, a keeper needs {keeper} cores, and an acceptor {acceptor}.")
    }

    fn trail(&self, f: &mut Formatter) -> fmt::Result {
        let (needs, age) = (&self.needs, self.cluster.tuning.audit_age.as_secs_f64());
        let calls = self.load.mean() as f64 * (1.0 + self.load.reads_per_write);
        writeln!(f, "\nAudit trail, for a mean of {calls:.0} calls/s of {CALL_BYTES} bytes")?;
        let (room, rate) = (needs.trail_room(self.cluster.audit_bytes_floor()), needs.trail_rate());
        let (lasts, each) = (span((room / rate).min(age)), size(room));
        writeln!(
            f,
            "  It lasts {lasts}, in the {each} that a shard gives it besides its records."
        )?;
        if room < rate * age {
            let (age, needed) = (span(age), size(rate * age));
            writeln!(f, "  WARNING: audit_age is {age}. For that, audit_bytes must be {needed}.")?;
        }
        Ok(())
    }

    fn repairs(&self, f: &mut Formatter) -> fmt::Result {
        let (needs, held) = (&self.needs, self.most_shards(Role::Keeper));
        writeln!(f, "\nRepairs, with links and disks of {} Mbit/s", self.load.link_megabits)?;
        let refills = [
            (Role::Keeper, needs.keeper_refill_time()),
            (Role::Acceptor, needs.acceptor_refill_time()),
        ];
        for (role, time) in refills {
            let idle = self.most_shards(role) * time;
            let loaded = span(idle.max(self.cluster.tuning.repair_time.as_secs_f64()));
            let (node, idle) = (self.one(role), span(idle));
            writeln!(f, "  {node} is refilled in {idle}, or in up to {loaded} under load.")?;
        }
        let serves = span(held * needs.indexing_time());
        let others = self.cluster.shards()[0].keepers.len() - 1;
        let whole = span(held * needs.rebuild_time(self.cluster.quorums().threshold(), others));
        writeln!(
            f,
            "  If all keepers are lost, new ones serve after {serves}, and are whole after {whole}."
        )?;
        writeln!(f, "  `redeal` takes {}.", span(needs.redeal_time()))
    }

    fn shards_of(&self, node: &Node) -> usize {
        self.cluster.shards().iter().filter(|it| it.lists(&node.name)).count()
    }

    fn most_shards(&self, role: Role) -> f64 {
        let nodes = self.cluster.nodes().iter().filter(|it| it.role == role);
        nodes.map(|it| self.shards_of(it)).max().unwrap_or(0) as f64
    }

    /// As the subject of a sentence.
    fn one(&self, role: Role) -> String {
        match (self.cluster.shards().len(), role) {
            (1, Role::Keeper) => "A keeper".into(),
            (1, Role::Acceptor) => "An acceptor".into(),
            _ => format!("The busiest {role}, with {} shards,", self.most_shards(role)),
        }
    }
}

impl fmt::Display for Cost<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.links(f)?;
        self.providers(f)?;
        self.machines(f)?;
        self.trail(f)?;
        self.repairs(f)?;
        writeln!(f, "\nThese are extrapolated from smaller clusters, for keys of about 30 bytes.")
    }
}

/// A length of time, in the unit that suits it.
pub fn span(seconds: f64) -> String {
    match seconds / 60.0 {
        ..1.5 => format!("{:.0} s", seconds.ceil()),
        minutes @ ..90.0 => format!("{minutes:.0} min"),
        minutes @ ..2880.0 => format!("{:.1} h", minutes / 60.0),
        minutes => format!("{:.1} days", minutes / 1440.0),
    }
}

fn size(bytes: f64) -> impl fmt::Display {
    ByteSize(bytes as u64).display().si()
}

fn flow(bytes_per_second: f64) -> String {
    format!("{}/s ({:.2} Gbit/s)", size(bytes_per_second), bytes_per_second * 8.0 / 1e9)
}
