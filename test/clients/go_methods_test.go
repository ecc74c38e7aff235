package clients

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"reflect"
	"strings"
	"time"

	"github.com/quayside/tidemark/client"
)

// invoke calls the Go method that an order names, and gives its results the shape that they have in TypeScript.
func (d *goDriver) invoke(ctx context.Context, session *client.Session, level client.Level, o order) (any, error) {
	if o.Method == "write" {
		o.Method = "do"
	}
	method := methodNamed(session, strings.TrimSuffix(o.Method, "Ms"))
	signature := method.Type()
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	if signature.In(1) == reflect.TypeOf(level) {
		arguments = append(arguments, reflect.ValueOf(level))
	}
	if o.Method == "changes" {
		given := o.Args[0].(object)["options"].(object)
		o.Args = []any{given["match"], given["position"]}
	}
	for _, given := range o.Args {
		wanted := signature.In(min(len(arguments), signature.NumIn()-1))
		if signature.IsVariadic() && len(arguments) >= signature.NumIn()-1 {
			wanted = wanted.Elem()
		}
		arguments = append(arguments, argumentOf(given, wanted))
	}
	results := method.Call(arguments)
	if results[0].Kind() == reflect.Func {
		pull, stop := iter.Pull2(results[0].Seq2())
		return d.keep(o, &iterator{pull, stop}), nil
	}
	last := len(results) - 1
	if !results[last].IsNil() {
		return nil, results[last].Interface().(error)
	}
	return shapeResults(o, results[:last]), nil
}

func methodNamed(session *client.Session, name string) reflect.Value {
	for method, bound := range reflect.ValueOf(session).Methods() {
		if strings.EqualFold(method.Name, name) {
			return bound
		}
	}
	panic("the Go client has no method " + name)
}

func argumentOf(given any, wanted reflect.Type) reflect.Value {
	special, _ := given.(object)
	switch {
	case special["ms"] != nil:
		return reflect.ValueOf(time.Duration(special["ms"].(float64) * 1e6))
	case special["at"] != nil:
		return reflect.ValueOf(time.UnixMilli(int64(special["at"].(float64))))
	case special["hex"] != nil:
		raw, _ := hex.DecodeString(special["hex"].(string))
		return reflect.ValueOf(string(raw))
	case special["big"] != nil:
		given = json.Number(special["big"].(string))
	case special["options"] != nil:
		fields := special["options"].(object)
		block, _ := fields["blockMs"].(float64)
		fields["block"] = milliseconds(int(block))
		given = fields
	}
	argument := reflect.New(wanted)
	if err := json.Unmarshal([]byte(jsonOf(given)), argument.Interface()); err != nil {
		panic(err)
	}
	return argument.Elem()
}

func shapeResults(o order, results []reflect.Value) any {
	switch {
	case len(results) == 0:
		return nil
	case o.Method == "incrWithin":
		return object{"count": results[0].Int(), "changed": results[1].Bool()}
	case o.Method == "reserve":
		return object{"left": results[0].Int(), "reserved": results[1].Int()}
	case o.Method == "mGet":
		return inOrder(results[0], o.Args)
	case o.Method == "hMGet":
		return inOrder(results[0], o.Args[1:])
	case len(results) == 2 && !results[1].Bool():
		return nil
	case o.Binary:
		return hex.EncodeToString([]byte(results[0].String()))
	}
	return shape(results[0])
}

func inOrder(found reflect.Value, names []any) []any {
	values := make([]any, len(names))
	for index, name := range names {
		if value := found.MapIndex(reflect.ValueOf(name)); value.IsValid() {
			values[index] = value.String()
		}
	}
	return values
}

func shape(value reflect.Value) any {
	if failure, failed := value.Interface().(*client.Error); failed {
		return object{"failed": failure.Class}
	}
	switch {
	case value.Kind() == reflect.Interface && !value.IsNil():
		return shape(value.Elem())
	case value.Kind() == reflect.Slice:
		elements := []any{}
		for _, element := range value.Seq2() {
			elements = append(elements, shape(element))
		}
		return elements
	case value.Kind() == reflect.Struct:
		fields := object{}
		for field, content := range value.Fields() {
			if field.IsExported() {
				fields[strings.ToLower(field.Name)] = shape(content)
			}
		}
		return fields
	case value.Equal(reflect.ValueOf(client.Forever)):
		return -1
	case value.Type() == reflect.TypeFor[time.Duration]():
		return time.Duration(value.Int()).Milliseconds()
	case value.CanInt() && value.Int() >= 1<<53:
		return fmt.Sprint(value.Int())
	}
	return value.Interface()
}

type iterator struct {
	pull func() (reflect.Value, reflect.Value, bool)
	stop func()
}

// next outlasts every error but the last, as the other languages' iterators do.
func (i *iterator) next() (_ any, err error) {
	for {
		value, failure, more := i.pull()
		if !more {
			return nil, err
		}
		if failure.IsNil() {
			return shape(value), nil
		}
		err = failure.Interface().(error)
	}
}
