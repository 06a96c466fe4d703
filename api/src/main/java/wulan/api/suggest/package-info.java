/** The spelling suggesters of a search, and their results. */
package wulan.api.suggest;
