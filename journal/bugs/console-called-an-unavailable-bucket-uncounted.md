# The console called an unavailable bucket "not counted yet"

- **Found by** reading, after `bucket list` learned to show the buckets of the ranges that answer.
- **Cause.** The table read `complete`, and not `unavailable`.
- **Fix.** Such a bucket's cells say "unavailable", as in `bucket list`.
- **Test.** `TestConsoleShowsWhatIsUnknown`.
