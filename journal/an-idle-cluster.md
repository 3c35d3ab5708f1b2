# What an idle cluster costs

**The problem.** Tests with one or two cores [ran short of CPU](bugs/an-overload-without-cpu.md) on a slow VM before any load began. There, an idle `dev --wan larkspur` takes 0.64 of a core.
It sends 1,900 messages a second, and its threads wake 5,000 times. Probes and their answers are 840 of the messages, and pings on its 78 links are 620. No function has over 2%.

Each row is three runs on two cores of that 32-core VM, side by side with the unchanged build.

| option | figure | before | after | |
|---|---|--:|--:|---|
| All links of a process ping at the same moment | Idle CPU, ms a second | 686; 641; 642 | 633; 596; 640 | Dropped |
| | Wake-ups a second | 5,020 | 4,380 to 4,550 | |
| AWS-LC is seeded by the kernel | CPU of one `status`, ms | 75; 75; 95 | 31; 31; 37 | Kept |

**Pings in step gain 5%,** which is within the noise. As [for slots](the-cost-of-a-slot.md#wrong-guesses), only a message that is never sent saves its cost.
Fewer pings or probes would notice failures later, so we did not try that.

**The seed.** By default AWS-LC gathers its first seed from the jitter of the CPU's timing, which was over half of a short command. Tests poll `status` ten times a second.
`.cargo/config.toml` builds it without that source. It then seeds from the kernel, and mixes in the CPU's generator where there is one. Our own keys and salts come from the kernel anyway.
`cargo install --git` does not read that file, so the manual's command sets the variable.
