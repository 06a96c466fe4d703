package wulan.rest.http;

/** The privilege that a request needs. */
public enum Access {
  READ,
  WRITE,
  ADMIN
}
