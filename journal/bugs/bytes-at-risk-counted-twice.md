# The bytes at risk could count twice

**Found by** `TestConsoleShowsFailedDiskAndFailingWrites`, once, on 2 contended cores.

**Symptom.** With 4 MiB stored, the console showed "About 5.3 MiB at risk".

**Cause,** by reading. An open volume got the mean member size of its disk, which included the bytes of volumes that were already counted with their measured size.

**Fix.** Open volumes share only the bytes that no measurement explains. The figure stays an estimate, because each volume's term is updated separately.

**Test.** `TestMeasuredBytesCountForNoOtherVolume`.
