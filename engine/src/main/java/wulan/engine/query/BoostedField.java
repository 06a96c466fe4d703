package wulan.engine.query;

import wulan.engine.document.SchemaField;

/** A field that a multi-field query searches. */
record BoostedField(SchemaField field, float boost) {}
