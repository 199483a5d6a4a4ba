# A history beyond the machines' memory

**Questions.** One machine of 125 GiB keeps the state of 80M events in its page cache, and its disk has no room for 400M. So it cannot say:

1. Whether the normalized workload holds 20,000 tiles/s and 87,000 events/s on at least 400M events, when the key index, the operators and the rollups exceed the memory that the heaps leave.
2. How much more processor time a tile and an event take there than on 80M, on the same machines.
3. What a hot seller, a killed node and a node with an empty disk cost at that size.

A machine has about 24 GB of free disk. At 82M events one replica of the index has 73 bytes an event, the rollups 1.7 GB, and the lake 19 GB.
So the smallest cluster with room for 500M has five machines that ingest and merge, three that serve, six for MinIO, and one for the generator.
