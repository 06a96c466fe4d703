/** The HTTP server: connections, routing, authorization, and the limits of bodies and responses. */
package wulan.rest.http;
