# Where the time goes in the main job

**Question.** One machine plays the brief's twelve hours in 139 s, but there the ranks, the aggregators and the stores
share 32 cores and have no network. When each has a machine of its own, which of them sets the pace, and do the others
compute, send or wait? That takes the brief's least size: 256 hosts of 128 ranks.
