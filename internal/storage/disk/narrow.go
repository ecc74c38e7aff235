package disk

import "bytes"

// Narrow trades a view for one that may be read only within a span. If the view has
// a method of this name, its store can free the room of other rows meanwhile.
func Narrow(view View, span Span) View {
	if wide, narrows := view.(interface{ Narrow(Span) View }); narrows {
		view = wide.Narrow(span)
	}
	return narrowView{view, span}
}

// narrowView checks its reads on every store, so that the simulator finds one that a real store would answer wrongly.
type narrowView struct {
	View
	span Span
}

const readOutside = "disk: a view was read outside its span"

func (v narrowView) Get(key []byte) ([]byte, bool) {
	if bytes.Compare(key, v.span.Start) < 0 || bytes.Compare(key, v.span.End) >= 0 {
		panic(readOutside)
	}
	return v.View.Get(key)
}

func (v narrowView) Scan(span Span, order Order, visit func(key, value []byte) bool) {
	outside := bytes.Compare(span.Start, v.span.Start) < 0 || bytes.Compare(span.End, v.span.End) > 0
	if outside && bytes.Compare(span.Start, span.End) < 0 {
		panic(readOutside)
	}
	v.View.Scan(span, order, visit)
}
