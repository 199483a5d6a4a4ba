package io.snaproll.access;

/**
 * The owner of pins and idempotency keys. It is the same for a token and its renewal. The field
 * names are part of the lake format.
 */
public record Principal(AccessRole role, String name) {
  @Override
  public String toString() {
    return role.wireName() + "/" + name;
  }
}
