/**
 * Sources without their large values. A patch in the log and a head in a store both have this form.
 * It names a value by its content, so it does not depend on the files of any copy.
 */
package wulan.engineapi.source;
