# Operator input: strict documents, tolerant spreadsheets

## JSON decoding

msgspec's decoder keeps the last of two equal keys, so an overwritten constraint would vanish. The standard `json` module
with `object_pairs_hook` sees both. msgspec then converts entry by entry, so that an error can name its entry. A document
with 5,000 constraints takes 10 ms to decode and 23 ms to validate. A patch parses only its own entries. A seeded fuzz test
compares that shortcut with RFC 7396 followed by a full parse.

The first limits were counts only. They missed that patches can grow one link past the size of a peer frame, where the
change would be saved and never solved. Documents and links now have byte limits too. The largest imported public
document has 0.7 MB.

## CSV

Rewriting sample tables as spreadsheets save them (47 to 65 variants of each of three) found one silent misread: a
`Total` row became a cell. Reading the code found another: the header was the row with the most known columns, so a table
above a wider one was skipped as a title. The header is now the first complete one.

Ambiguous input is refused with its fix: `1,234`, ranges converted to dates, and unquoted lists that spill into the next
column. Unknown columns are refused because a misspelt `shared_with` would otherwise be dropped. A date saved as its
serial number cannot be told from a channel, so it is refused too (dependency-review.md).

CSV rows are merged into the saved document by default. Replacing was the other option, but applying only `cells.csv`
would then delete every constraint, and every consent given with `accept`.

## The page's token

A cookie would be sent to every other port of the same host, and would need protection against cross-site requests. A
token in the query would reach logs. The page is therefore a static shell without data. Its script reads the token from the
URL fragment, keeps it in session storage, and calls the same API as every other client.
