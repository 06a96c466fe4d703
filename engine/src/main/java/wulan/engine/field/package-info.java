/**
 * What differs between the families of field types: how a value is parsed, indexed, queried, sorted
 * and formatted. See {@link wulan.engine.field.FieldHandler}.
 */
package wulan.engine.field;
