/** The {@code term} and {@code phrase} suggesters, on the live documents of one shard. */
package wulan.engine.suggest;
