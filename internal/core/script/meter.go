package script

import (
	"fmt"
	"time"

	lua "github.com/yuin/gopher-lua"
)

// The limits of a Meter. A step is one of the interpreter's instructions, or about as much work in a library function.
// Memory counts all that is ever allocated, since what is still in use would depend on the garbage collector.
const (
	MostSteps = 250_000
	MostBytes = 16 << 20
)

// What things count for.
const (
	scannedBytesPerStep = 32
	valueBytes          = 32  // an element of a list
	fieldBytes          = 128 // any other element of a table
	tableBytes          = 160
)

// Meter counts what the scripts of one transaction have used. The zero value has counted nothing.
type Meter struct {
	steps, bytes int
	// compiledBytes counts the sources that the entry is charged for, and missedBytes those that this replica had to compile.
	compiledBytes, missedBytes int
	commands                   time.Duration
	// earlier is the effort of the scripts before the last Renew.
	earlier int
}

// exhausted is the panic that ends a script at a limit. No script can catch it.
type exhausted string

var (
	outOfSteps  = exhausted(fmt.Sprintf("the script was stopped, since it had taken %d steps; its earlier writes stay", MostSteps))
	outOfMemory = exhausted(fmt.Sprintf("the script was stopped, since it needed over %d MiB; its earlier writes stay", MostBytes>>20))
)

// Effort returns the work so far, as the bytes that a table could go through in that time.
func (m *Meter) Effort() int { return m.effortWith(m.compiledBytes) }

// Took returns about how long that was on this replica. It is for admitting requests, and must change no state.
func (m *Meter) Took() time.Duration {
	return time.Duration(m.effortWith(m.missedBytes))*time.Nanosecond + m.commands
}

// NoteCommand adds to Took the cost of a command that the present script has called.
func (m *Meter) NoteCommand(cost time.Duration) { m.commands += cost }

// Renew gives the next script all of the limits. It returns the effort so far, but for that of compiling.
func (m *Meter) Renew() (effort int) {
	m.earlier = m.effortWith(0)
	m.steps, m.bytes = 0, 0
	return m.earlier
}

func (m *Meter) effortWith(sourceBytes int) int {
	return m.earlier + 64*m.steps + m.bytes + 1024*sourceBytes
}

func (m *Meter) step(count int) {
	m.steps += count
	if m.steps > MostSteps {
		panic(outOfSteps)
	}
}

// scan charges for comparing, hashing or searching so many bytes.
func (m *Meter) scan(bytes int) { m.step(bytes / scannedBytesPerStep) }

// allocate must come before the allocation, unless that is no larger than something already counted.
func (m *Meter) allocate(bytes int) {
	if bytes > MostBytes-m.bytes {
		m.bytes = MostBytes
		panic(outOfMemory)
	}
	m.bytes += bytes
}

func (m *Meter) newString(text string) lua.LValue {
	m.allocate(len(text))
	return lua.LString(text)
}

// builder makes a string whose size is not known beforehand.
type builder struct {
	meter *Meter
	bytes []byte
}

func (b *builder) add(text string) {
	b.meter.allocate(len(text))
	b.bytes = append(b.bytes, text...)
}

func (b *builder) addByte(c byte) {
	b.meter.allocate(1)
	b.bytes = append(b.bytes, c)
}

func (b *builder) value() lua.LValue { return lua.LString(b.bytes) }
