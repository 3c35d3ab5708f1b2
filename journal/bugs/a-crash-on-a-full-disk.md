# A crash on a full disk listed reads twice in the audit trail (UE1)

**Who found it.** An independent check of [the fix of UC1](a-stop-on-a-full-disk.md).

**How it showed.** A client read with two certificates at a standby, whose disk then filled. The standby was killed while the page of those reads was under way. After its restart `audit` listed 14 of the 32 reads twice. Before `upgrade`, any two small clients would do.

The check also read that UC1's fix made a crash drop more. It deleted the [file of unstored calls](reads-that-a-crash-dropped.md) at the first stored page, though the log still lacked others of its calls.

**Cause.** The disk had refused the note that says which sheets the page has. So the next run stored each sheet as a page of its own. A page's id names only its oldest sheet, so a search dropped only that one's copy. UC1 had the same cause, and its fix covered only the time after the page was confirmed.

**Fix.** If the disk has refused a page's note, the keeper sends each of its sheets alone, as the next run would. A search then drops every copy. So a file that is behind does no harm, and stays until the log has all its calls. No format changes.

The single pages rank by their size, below a whole page. The oldest has the same origin as the page that was not sent, and with an equal rank it could hide that page's other sheets, should a file bring it back.

| rejected | why |
|---|---|
| Delete the file before the page is sent | It trades doubled reads for lost ones. |
| Write the file into the ballast for each page | Reads need the ballast, and this would spend some every four seconds. |
| Append only the page's note | The file may have only the beginnings of the sheets. Under the whole page's id they could hide the rest. |
| Always send sheets alone | It would also mend TR4, but before `upgrade` each quiet client would take 200 bytes more of the trail for each page. |

**Tests.** `a_crash_on_a_full_disk_with_pages_under_way_lists_each_call_once` and `a_refused_file_stays_while_the_log_lacks_one_of_its_calls`. Both fail without the fix.

**Cost.** Those 200 bytes for each sheet, while the keeper's disk refuses the file.

**What is left.** A page does not wait for a slow disk. A crash before that disk has taken or refused the page's note can still double the same reads. That is listed with TR4.
