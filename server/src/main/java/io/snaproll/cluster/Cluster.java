package io.snaproll.cluster;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.store.BoundStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Assembles and starts the parts through which one node reaches the log and its peers. Only the
 * code that assembles a node or a role knows this class; other classes get the parts that they use.
 */
public final class Cluster {
  private final Environment environment;
  private final MemoryAccount memory;
  private final SameStoreTransport transport;
  private final Lake lake;
  private final Member self;
  private final Executor logExecutor;
  private final LogFollower follower;
  private final GrantLease grantLease;
  private final Proposer proposer;
  private final RelayLinks relayLinks = new RelayLinks();
  private final StableSnapshots stableSnapshots;
  private final Peers peers;
  private final NodeHealth health;
  private final SmallFileExchange smallFiles;
  private final Sequencer sequencer;
  private final FailoverMonitor failoverMonitor;
  private final OwnMembership ownMembership;
  private final BucketOwners bucketOwners;

  public Cluster(Environment environment, Transport network, Lake openedLake, Member self)
      throws IOException {
    this(environment, network, openedLake, self, GrantLease.DEFAULT_DURATION);
  }

  /** Blocks while it reads the log. Nothing runs until {@link #start}. */
  public Cluster(
      Environment environment,
      Transport network,
      Lake openedLake,
      Member self,
      Duration grantLeaseDuration)
      throws IOException {
    this.environment = environment;
    ObservedDelays delays = new ObservedDelays(environment::monotonicMillis);
    LakeWriteMonitor writeMonitor =
        new LakeWriteMonitor(environment, openedLake.store(), delays, self);
    lake =
        new Lake(
            writeMonitor.createMonitoredStore(),
            openedLake.config(),
            openedLake.catalog(),
            openedLake.smallFileCache(),
            openedLake.thresholds());
    transport = new SameStoreTransport(environment, network, lake.store(), self);
    this.self = self;
    memory = new MemoryAccount(environment.heapBytes());
    CommitLog commitLog = new CommitLog(lake);
    logExecutor = environment.createExecutor("log", 1);
    follower =
        new LogFollower(
            environment,
            transport,
            commitLog,
            commitLog.loadLatestState(),
            self,
            relayLinks,
            delays,
            logExecutor);
    grantLease = new GrantLease(environment, follower, grantLeaseDuration);
    lake.catalog().startEagerCompilation();
    peers = new Peers(environment, transport, follower, relayLinks, writeMonitor, delays, self);
    stableSnapshots =
        new StableSnapshots(environment::monotonicMillis, () -> state().getMembership());
    health =
        new NodeHealth(
            self, follower, peers, relayLinks, writeMonitor, transport::getReceiveIdleMillis);
    smallFiles =
        new SmallFileExchange(
            environment::monotonicMillis,
            transport,
            lake.smallFileCache(),
            self,
            () -> state().getMembership());
    proposer = new Proposer(environment, transport, follower, peers, lake.catalog(), logExecutor);
    sequencer =
        new Sequencer(
            environment,
            transport,
            commitLog,
            follower,
            peers,
            writeMonitor,
            self,
            lake,
            logExecutor);
    failoverMonitor =
        new FailoverMonitor(
            environment, self, follower, sequencer, proposer, peers, transport, delays);
    ownMembership = new OwnMembership(environment, self, follower);
    bucketOwners = new BucketOwners(lake, follower, peers);
  }

  public void start() {
    transport.start();
    proposer.start();
    sequencer.start();
    follower.start();
    peers.start(health::assessFeedState);
    failoverMonitor.start(logExecutor);
  }

  /** {@code store} underlies the store of this node's lake. */
  public void shareSentinels(BoundStore store) {
    new SentinelRelay(transport, relayLinks).start(store, peers, self, this::state);
    store.setPeerStores(
        new SentinelChallenges(
            environment,
            transport,
            () -> state().getMembership().members().stream().filter(transport::isAdmitted).toList(),
            transport::isOnOtherStore,
            store::findPeerSentinel));
  }

  /** Hands over the leadership, and asks the other nodes to stop reading from this one. */
  public void beginShutdown() {
    peers.announceShutdown();
    logExecutor.execute(failoverMonitor::transferLeadershipIfDue);
  }

  public Environment environment() {
    return environment;
  }

  public MemoryAccount memory() {
    return memory;
  }

  public Transport transport() {
    return transport;
  }

  public Lake lake() {
    return lake;
  }

  public Member self() {
    return self;
  }

  public LogFollower log() {
    return follower;
  }

  public Proposer proposer() {
    return proposer;
  }

  public SmallFileExchange smallFiles() {
    return smallFiles;
  }

  public Peers peers() {
    return peers;
  }

  public RelayLinks relayLinks() {
    return relayLinks;
  }

  public StableSnapshots stableSnapshots() {
    return stableSnapshots;
  }

  public NodeHealth health() {
    return health;
  }

  /** Returns the current state. A reload replaces the object, so callers do not keep it. */
  public LakeState state() {
    return follower.getState();
  }

  public GrantLease grantLease() {
    return grantLease;
  }

  public OwnMembership ownMembership() {
    return ownMembership;
  }

  public BucketOwners bucketOwners() {
    return bucketOwners;
  }

  /** Returns how far this node's wall clock is ahead of the time that a commit would get. */
  public long getClockOffsetMillis() {
    return sequencer.getClockOffsetMillis();
  }
}
