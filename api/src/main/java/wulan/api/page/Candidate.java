package wulan.api.page;

import wulan.api.search.Hit;

/**
 * A hit that can take a position of a composed page.
 *
 * @param source the instance in the result of its node
 * @param ranked the same hit with the score that orders it, which differs after a fusion
 */
record Candidate(Hit source, Hit ranked) {}
