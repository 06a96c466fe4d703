/** Certificates and TLS handshakes. */
package wulan.server.security;
