package backup

import (
	"context"
	"encoding/json"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/storage/reservation"
)

// A cluster's time, its nodes' wall clocks and this machine's clock may all differ, and nothing shows which is right.
// So a lifetime is turned into a date by the latest of them, and back by the earliest. It may end late, but never early.

// clockSlack is how far clocks may differ and count as one, so that dates normally stay exactly as they are.
const clockSlack = 2 * time.Second

// clocks has what each of the three read at about one moment.
type clocks struct {
	cluster, walls hlc.Timestamp
	// This machine's clock was read before and after the others.
	before, after hlc.Timestamp
}

func (c *Cluster) readClocks(ctx context.Context, region hlc.Region) (read clocks, _ error) {
	_, err := c.persist(ctx, c.holders(0, region), func(address string) error {
		read.before = hlc.At(time.Now())
		reply, err := c.send(ctx, address, service.Settle, service.Message{})
		read.after = hlc.At(time.Now())
		told := service.Clocks{Cluster: read.before, Walls: read.before}
		if err == nil && len(reply.Data) > 0 { // earlier releases do not tell
			err = json.Unmarshal(reply.Data, &told)
		}
		read.cluster, read.walls = told.Cluster, told.Walls
		return err
	})
	if err == nil && read.spread() > 0 {
		c.Progress("the cluster's time, its wall clocks and this machine's clock differ by %v, so deadlines may come that much late",
			read.spread().Round(time.Second))
	}
	return read, err
}

func (c clocks) spread() time.Duration {
	return beyondSlack(max(c.cluster, c.walls, c.before).Sub(min(c.cluster, c.walls, c.after)))
}

// outward returns how much later than the cluster's own deadlines the dates in a backup or an export must be.
func (c clocks) outward() time.Duration {
	return beyondSlack(max(c.walls, c.before).Sub(c.cluster))
}

// inward returns how much later than a backup's dates the cluster's own deadlines must be.
// By the clock that made those dates, the present is no earlier than the backup.
func (c clocks) inward(manifest archive.Manifest) time.Duration {
	present := max(min(c.walls, c.after), hlc.At(manifest.Began), manifest.Cut.Latest())
	return beyondSlack(c.cluster.Sub(present))
}

func beyondSlack(difference time.Duration) time.Duration {
	if difference <= clockSlack {
		return 0
	}
	return difference
}

// chooseDates returns how far to put off a region's deadlines, and the present by the same clock.
func (c *Cluster) chooseDates(ctx context.Context, source hlc.Region) (delay time.Duration, present time.Time, _ error) {
	read, err := c.readClocks(ctx, source)
	delay = read.outward()
	return delay, time.UnixMicro(int64(read.cluster.Add(delay))).UTC(), err
}

// A postponement puts off the date in an item, if it has one.
type postponement func(archive.Item, time.Duration) archive.Item

func postponeReservation(item archive.Item, delay time.Duration) archive.Item {
	if row, err := reservation.DecodeRow(item.Value); err == nil && row.State == reservation.Held {
		row.Due = row.Due.Add(delay)
		item.Value = row.Append(nil)
	}
	return item
}

func postponeAll(items []archive.Item, postpone postponement, delay time.Duration) []archive.Item {
	for index := 0; delay > 0 && index < len(items); index++ {
		items[index] = postpone(items[index], delay)
	}
	return items
}

// postponePage puts off the dates in a reply to Read or ReadReservations.
func postponePage(page archive.Page, verb service.Verb, delay time.Duration) (later archive.Page, _ error) {
	if delay == 0 {
		return page, nil
	}
	postpone := archive.Item.Postponed
	if verb == service.ReadReservations {
		postpone = postponeReservation
	}
	items, err := page.Items()
	for _, item := range items {
		later = later.Append(postpone(item, delay))
	}
	return later, err
}
