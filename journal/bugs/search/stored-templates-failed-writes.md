# New limits applied to the templates of 0.4.0, and failed ordinary writes (UA5)

**Found by** the tester of the analysis fixes, before a release.

**Cause.** The checks of `copy_to` targets and of analysis options ran wherever a definition was merged: for a dynamic field, for an index that a write creates, and for the unchanged components of a settings update.

**Fix.** They run on what a client sends. A new dynamic template is checked when it is defined. An index without its own mapping or analysis takes its templates as accepted, and a settings update checks the options of changed components only.

**Cost.** A creation with its own mapping or analysis is still checked together with its templates.

**Test.** `StoredTemplateTest`, `FilterLimitsTest.exemptsAnAcceptedComponentFromTheLimitsOfOptions`.
