package io.snaproll.acceptance.workload;

import io.snaproll.acceptance.harness.Deployment;
import java.util.SplittableRandom;

/** The state common to the clients that read. One thread draws from its random sources. */
abstract class RandomReader {
  final RecordingClient client;
  final long retentionMillis;
  final SplittableRandom random;
  final Generator generator;

  /** What every reader of one workload is given. */
  record Context(RecordingClient client, Deployment deployment, int sellerCount) {}

  RandomReader(Context context, SplittableRandom random) {
    this.random = random;
    client = context.client;
    retentionMillis = context.deployment.getRetention().toMillis();
    generator = new Generator(random.split(), context.sellerCount);
  }
}
