# known-7

Found by a developer (a model), in the documents and the code.

- **A full disk tears a mounted file. Fixed** (full-disk-tears-mounted-file.md). Test: `TestFullDiskLeavesAMountedFileUnchanged`.
- **A kill between the write and the truncation. Fixed:** newlines pad the write to the old length, so the file parses at that point. No test kills
  exactly there; `TestWriteAfterACrashRestoresTheInode` covers a kill on the other path.
- **A power loss tears a mounted file. No fix is possible.** The kernel refuses a rename onto a mount point, and has no atomic overwrite of several blocks.
  A journal could only repair the file after the service may have read it. docs/reference/config-file.md excepts this case.
- **A read-only file gets a new inode. Fixed** for its owner: the agent makes the inode writable while a copy has its name, and the copy keeps the mode
  across a kill. Test: `TestReadOnlyFileKeepsItsInodeAndMode`.
- **A file that the agent neither owns nor may write gets a new inode. Fixed:** no call can write that inode, and a service behind a bind mount would
  never see the copy. The agent leaves the file unchanged and names the cause. Test: `TestFileOfAnotherOwnerKeepsItsInode`.
  For a file system without hard links, see file-gets-new-inode-without-hard-links.md.
