/** The tables of {@code _cat}. */
package wulan.rest.cat;
