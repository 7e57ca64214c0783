# An independent check of the speed work

A tester (a model) who wrote none of the changes since ffe0cf20 recorded what clients sent and got back while nodes failed, and
checked the records against the promises.
