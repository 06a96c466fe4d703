/**
 * The vectors of {@code knn_vector} fields: their stored rows and one-bit codes, the distance
 * kernels, and the search for nearest neighbors.
 */
package wulan.engine.vector;
