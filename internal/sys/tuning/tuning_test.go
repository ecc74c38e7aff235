package tuning

import "testing"

func TestOnlyDevicesCanFloodAProcessor(t *testing.T) {
	parse := func(devices string) interrupts {
		return parseInterrupts("   CPU0 CPU1 CPU4\n" + devices + "LOC: 900000 1 1 Local timer interrupts\nERR: 0\n")
	}
	busyDisk := parse(" 24: 5 0 7000 PCI disk\n 25: 1000 900 0 PCI network\n")
	if processor, found := busyDisk.floodedSince(nil); !found || processor != 4 {
		t.Errorf("one busy disk: got %d, %v", processor, found)
	}
	if processor, found := busyDisk.floodedSince(busyDisk); found {
		t.Errorf("a disk that has gone quiet: got %d", processor)
	}
	if processor, found := parse(" 24: 3000 3000 3000 PCI disk\n").floodedSince(nil); found {
		t.Errorf("even interrupts: got %d", processor)
	}
}
