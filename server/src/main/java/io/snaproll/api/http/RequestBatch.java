package io.snaproll.api.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs the requests of one poll in stages: all reads, then all answers, then all writes. That takes
 * less processor time than alternating between the kernel and a query (journal/http1-cost.md). It
 * never waits for more requests. Owned by one event loop.
 */
final class RequestBatch {
  private static final int MAX_REQUEST_COUNT = 32;

  /** A connection with one request in the batch. Its methods do not throw. */
  interface Member {
    void answerBatchedRequest();

    void sendBatchedResponse();
  }

  private final Executor eventLoop;
  private final List<Member> members = new ArrayList<>();

  RequestBatch(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addMember(Member member) {
    members.add(member);
    if (members.size() == 1) {
      eventLoop.execute(this::runStages);
    } else if (members.size() == MAX_REQUEST_COUNT) {
      runStages();
    }
  }

  void runStages() {
    for (Member member : members) {
      member.answerBatchedRequest();
    }
    for (Member member : members) {
      member.sendBatchedResponse();
    }
    members.clear();
  }
}
