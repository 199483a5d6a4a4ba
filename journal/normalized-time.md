# Where the normalized workload's time goes

**Question.** At full size, what limits the two main numbers: computing, the disk, or waiting? The development machine cannot say, because other work keeps its load average above 100. One idle machine of 32 cores can.
