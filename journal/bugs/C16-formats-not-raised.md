# C16: encodings had changed under the same format numbers

**Found by** a tester who attacked the fixes of L18p and L24, on real processes.

**How it showed.** Nodes of 9c6668e were started on folders of f36b9a3. They took them for their own. Six of nine panicked on an entry with an id, and all set the first shard's store aside as damaged.

**Cause.** Several fixes changed encodings, and left the numbers alone because f36b9a3 had not been released. Anyone who had built it could not know that.

**Fix.** The folder, log, checkpoint, frame and connection all have new numbers, so such a folder is refused and left as it is. Folders of the commits between f36b9a3 and this fix are refused too.
[A25](A25-word-after-the-founding.md)'s fix then did the same to the formats of 756df66, as another tester found, so they were all raised again.

**Test.** `TestAnEarlierReleasesFolderIsLeftAsItIs` now tries formats 6 and 7 as well. `TestAChangedEncodingHasANewVersion` holds a summary of all the encoders to the numbers. That summary differs between f36b9a3, 756df66 and 63b360f, so it would have noticed both changes. It cannot notice a change of meaning alone.

The commits from 6112fdc to 753da51 have the present numbers, but refuse a write that [the second name of an id](L18p-id-that-depended-on-rights.md) now lets through, so their logs replay differently. None of them was released, and none should be.

**Cost.** A cluster of f36b9a3 or 756df66 needs [a backup and a restore](../../CHANGELOG.md#formats).
