package identity

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// Format numbers the identity file and the folder around it. A folder is in the version of its floor, which never goes
// down.
const Format version.Format = 10

// neededFloor returns the floor with which this release must save the identity.
func (i *Identity) neededFloor() version.Number {
	floor := max(i.savedFloor, version.Oldest)
	if i.Map != nil {
		floor = max(floor, i.Map.Gate.Floor)
	}
	return floor
}

// needsChangeoverMark reports whether a node's folder must keep out the release of version.Fourth, though that is its floor. A cluster that
// comes here from an earlier version gives its logs a changeover (table.Changeover). That release would ignore it, and its copies would differ.
func (k *Keeper) needsChangeoverMark(next *Identity) bool {
	mayChangeOver := k.changedOver || (next.Map != nil && next.Map.Gate.Active < version.Fourth)
	return mayChangeOver && max(next.neededFloor(), k.SavedFloor()) == version.Fourth
}

// loadedFloor returns the floor that Load found.
func (i *Identity) loadedFloor() version.Number { return cmp.Or(i.savedFloor, i.neededFloor()) }

func floorOf(folder string, format int) (version.Number, error) {
	floor, known := Format.Version(format, version.Newest)
	if known {
		return floor, nil
	}
	remedy := "run the release that wrote it, or restore its backup into a new cluster"
	if format > int(Format) {
		remedy = "a later release has upgraded it, so install that one"
	}
	return 0, fmt.Errorf("%s has format %d, and this tidemark reads formats %d to %d; nothing was changed; %s",
		folder, format, Format, Format.In(version.Newest), remedy)
}

// SavedFloor returns the floor that the node's folder durably has.
func (k *Keeper) SavedFloor() version.Number { return version.Number(k.savedFloor.Load()) }

// SaveFloor must succeed before the stores are opened. An earlier release then refuses the folder, rather than misread
// it. On a full disk it waits for room, as the stores would.
func (k *Keeper) SaveFloor(logger *slog.Logger) error { return patient.Retry(logger, k.saveFloor) }

func (k *Keeper) saveFloor() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.SavedFloor() >= k.current.neededFloor() && k.changedOver == k.needsChangeoverMark(k.current) {
		return nil
	}
	if err := k.save(k.current); err != nil {
		return fmt.Errorf("cannot mark %s as upgraded, so its stores were left as they are: %w", k.folder, err)
	}
	return nil
}

// save must be called with the mutex held. Either copy of the file is enough to keep an earlier release out.
func (k *Keeper) save(next *Identity) error {
	floored := *next
	floored.savedFloor = max(next.neededFloor(), k.SavedFloor())
	floored.changedOver = k.needsChangeoverMark(next)
	err := k.write(&floored, k.folder, k.name)
	if err == nil {
		k.changedOver = floored.changedOver
		k.savedFloor.Store(uint32(floored.savedFloor))
	}
	if k.mirror != "" {
		err = errors.Join(err, k.write(&floored, k.mirror, k.name))
	}
	return err
}
