# A master on a copied data directory voted as the original

**Found by** an independent test of the control plane. A fourth master was added on a copy of another's directory. The leader and
the copy formed a quorum while two real masters were paused, and an acknowledged index was lost.

**Cause.** Raft counted votes and acknowledgements by node ID alone, and took a known ID at another listed address for a move.
Only the join looked for copies.

**Fix.** `VoterIdentities` accepts a voter's ID at another address only if the voter has left its own: the list of masters lacks
it, or another ID has been heard there. Silence is no evidence. Admission, votes, acknowledgements, voter changes and the
bootstrap all use this rule. A copy that the original has answered stays out for the life of its process. Counting strictly by
address was rejected, because masters that all change their addresses at once could then elect nobody.

**Cost.** A moved master has no vote at a master that still lists its previous address. A copy is still taken for a move if the
masters' lists lack the original and the original is silent, because that is the documented move.

**Tests.** `CopiedVoterTest`.
