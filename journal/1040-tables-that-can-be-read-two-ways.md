# Tables that can be read two ways

The registered TSV has no quoting, and corpora of sentences are full of quotation marks. pandas, R and Excel save TSV with CSV's quoting. Reading all files with quoting joined 301 rows into one document. Only the last option was built.

| Option | |
| --- | --- |
| Never any quoting | A file from pandas, which was read rightly so far, would silently keep its doubled marks and lose its cells of several lines. |
| Always ask for a flag | Nearly every file shows which it is. |
| **Read the first row with a mark both ways** | A mark inside a bare cell, or one that is never closed, shows that there is no quoting. So do over eight further lines that are rows themselves. At first any such line did, which misread a cell with a numbered list. Doubled marks, or a row that is whole only with quoting, show that there is. |

That leaves a text such as `"Why?"` before any other mark, a few lines that may be rows, and doubled marks after a sign that there is no quoting. `shard` then stops, and names `--quoting` and `--no-quoting`.

`invite` has its whole list in memory. It reads a TSV with quoting if that is sound, and otherwise without. If a cell may have swallowed a row, it names the same flags. Its separator is the one under which the most rows are as wide as the header, and a tie is refused.

For xz and bzip2 no well-kept package reads all streams strictly without a system library, so 25 lines drive the standard decompressors.

278 variants of a CSV, a TSV, JSON lines, a text and three lists of persons were tried. None was misread. `shard` refused a header in capitals, which it now takes. It still refuses a title above the header, and shows the row that it took for one.
