/** Authenticates credentials, and checks their grants. */
package wulan.rest.security;
