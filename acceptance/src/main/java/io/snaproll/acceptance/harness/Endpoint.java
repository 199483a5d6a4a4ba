package io.snaproll.acceptance.harness;

/** A node as its clients see it. */
public interface Endpoint {
  String getId();

  boolean hasRole(String role);

  ApiClient getClient();
}
