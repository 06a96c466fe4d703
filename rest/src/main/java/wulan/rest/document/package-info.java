/** The handlers of single and bulk writes, gets and {@code _analyze}. */
package wulan.rest.document;
