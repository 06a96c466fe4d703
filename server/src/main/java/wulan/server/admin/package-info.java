/** The commands of {@code wulan admin}. */
package wulan.server.admin;
