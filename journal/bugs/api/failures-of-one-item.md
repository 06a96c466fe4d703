# One item's failure failed other items

Independent tests of the store and of client histories found these.

| how it showed | cause | fix | test |
|---|---|---|---|
| With one corrupt value in the last copy, a third of other clients' writes got a 500. | The exception failed the whole batch of the primary. | On the last copy it fails the item. With another copy it still fails the store, and the requests move. | `UnreadableItemTest` |
| Without a master, one item with a new field failed all items of its shard. | The request waited for the mapping until its deadline. | It waits for nine tenths of it. Then the items with a new field fail, with the later items of their documents, and the others run. | `DynamicMappingTest.withoutAMasterOnlyItemsWithANewFieldAndLaterOnesOfTheirDocumentsFail` |

The cost is that a bulk item waits a tenth less for a master.
