// Package examples_test runs the example programs against a cluster of real processes.
package examples_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
)

// shop is the Go service in us and in ap, and the Node one in eu.
type shop struct {
	cluster    *dev.Cluster
	store      *client.Session
	us, eu, ap string // URLs
}

func TestTheExamples(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes, err := cluster.Nodes()
	check(t, err)
	store, err := client.Dial(t.Context(), client.Options{Addresses: []string{nodes[0].Addr}})
	check(t, err)
	defer store.Close()
	checkout := filepath.Join(t.TempDir(), "checkout")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", checkout, "./checkout").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	s := shop{
		cluster: cluster, store: store.Session(),
		us: serve(t, checkout, "--listen", "127.0.0.1:0", "--nodes", nodes[0].Addr),
		eu: serve(t, "node", "node/cart.js", nodes[1].Addr, "0"),
		ap: serve(t, checkout, "--listen", "127.0.0.1:0", "--nodes", nodes[2].Addr),
	}
	t.Run("the cart follows the cookie", s.testTheCartFollowsTheCookie)
	t.Run("a bad token is dropped", s.testABadTokenIsDropped)
	t.Run("nothing is oversold", s.testNothingIsOversold)
	t.Run("a repeated order takes stock once", s.testARepeatedOrder)
	t.Run("a cut", s.testACut)
	t.Run("what is added during a checkout stays", s.testWhatIsAddedDuringACheckoutStays)
	t.Run("a late response undoes no token", s.testALateResponseUndoesNoToken)
	t.Run("responses that overlap leave a token", s.testResponsesThatOverlapLeaveAToken)
}

// The node takes the first write, and its connection breaks. That could as well be an hour later.
func TestTheNodeExampleSendsNoWriteAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var writes atomic.Int64
	answer := func(socket net.Conn) {
		defer socket.Close()
		for commands := resp.NewReader(socket); ; {
			command, err := commands.Read()
			if err != nil || strings.Contains(command.String(), "HSET") && writes.Add(1) == 1 {
				return
			}
			io.WriteString(socket, "$0\r\n\r\n")
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go answer(socket)
		}
	}()
	newBrowser(t).expect("POST", serve(t, "node", "node/cart.js", listener.Addr().String(), "0")+"/cart/lamp", "503 ")
	if writes.Load() != 1 {
		t.Errorf("the write was sent %d times", writes.Load())
	}
}

// Each request comes sooner than the write before it can cross between regions.
func (s shop) testTheCartFollowsTheCookie(t *testing.T) {
	ada := newBrowser(t)
	for index, service := range []string{s.us, s.eu, s.ap, s.eu, s.us, s.ap} {
		ada.expect("POST", service+"/cart/lamp", fmt.Sprintf(`200 {"lamp":%d}`, index+1))
	}
	ada.expect("GET", s.eu+"/cart", `200 {"lamp":6}`)
	newBrowser(t).expect("PUT", s.us+"/orders/1", "409 the cart is empty")
}

func (s shop) testABadTokenIsDropped(t *testing.T) {
	for _, service := range []string{s.us, s.eu} {
		ada := newBrowser(t)
		address, _ := url.Parse(service)
		ada.Jar.SetCookies(address, []*http.Cookie{{Name: "token-forged", Value: "1"}})
		ada.expect("GET", service+"/cart", "400 ")
		ada.expect("GET", service+"/cart", "200 {}")
	}
}

func (s shop) testNothingIsOversold(t *testing.T) {
	s.setStock(t, "cup", "100")
	s.setStock(t, "teapot", "3")
	var placed atomic.Int64
	var shopping sync.WaitGroup
	for index := range 10 {
		shopping.Go(func() {
			ada, service := newBrowser(t), []string{s.us, s.ap}[index%2]
			ada.expect("POST", service+"/cart/cup", "200 ")
			ada.expect("POST", service+"/cart/teapot", "200 ")
			if strings.Contains(ada.insist(service+"/orders/1"), `"placed"`) {
				placed.Add(1)
				ada.expect("GET", s.eu+"/cart", "200 {}")
			}
		})
	}
	shopping.Wait()
	if placed.Load() != 3 {
		t.Errorf("%d orders were placed for 3 teapots", placed.Load())
	}
	s.expectStock(t, "teapot", "0")
	s.expectStock(t, "cup", "97") // the others gave theirs back
}

func (s shop) testARepeatedOrder(t *testing.T) {
	s.setStock(t, "rug", "5")
	ada := newBrowser(t)
	ada.expect("POST", s.eu+"/cart/rug", "200 ")
	var clicks sync.WaitGroup
	for _, service := range []string{s.us, s.ap, s.us, s.ap} {
		clicks.Go(func() { ada.insist(service + "/orders/1") })
	}
	clicks.Wait()
	ada.expect("PUT", s.ap+"/orders/1", `200 {"state":"placed","items":{"rug":1}`)
	s.expectStock(t, "rug", "4")
}

func (s shop) testACut(t *testing.T) {
	s.setStock(t, "vase", "5")
	check(t, s.cluster.Fault(t.Context(), "cut", "ap"))
	ada := newBrowser(t)
	ada.expect("POST", s.ap+"/cart/vase", `200 {"vase":1}`)
	ada.expect("PUT", s.ap+"/orders/1", "503 ")
	ada.expect("GET", s.eu+"/cart", `503 {"error":"BEHIND `)
	check(t, s.cluster.Fault(t.Context(), "heal"))
	ada.insist(s.us + "/orders/1")
	s.expectStock(t, "vase", "4")
}

// A lagging region draws out the checkout, and the test waits until it has read the cart.
func (s shop) testWhatIsAddedDuringACheckoutStays(t *testing.T) {
	s.setStock(t, "bowl", "5")
	ada := newBrowser(t)
	ada.expect("POST", s.us+"/cart/bowl", `200 {"bowl":1}`)
	address, _ := url.Parse(s.us)
	cookies := ada.Jar.Cookies(address)
	name := cookies[slices.IndexFunc(cookies, func(c *http.Cookie) bool { return c.Name == "shopper" })].Value
	check(t, s.cluster.Fault(t.Context(), "lag", "us-1", "300ms"))
	var checkout sync.WaitGroup
	checkout.Go(func() { ada.insist(s.us + "/orders/1") })
	for begun, deadline := false, time.Now().Add(time.Minute); !begun && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, begun, _ = s.store.Get(t.Context(), client.Eventual, "hold:"+name+":1")
	}
	ada.expect("POST", s.us+"/cart/bowl", "200 ")
	checkout.Wait()
	check(t, s.cluster.Fault(t.Context(), "heal"))
	ada.expect("GET", s.us+"/cart", `200 {"bowl":1}`)
	s.expectStock(t, "bowl", "4")
}

// The response to a read arrives after that to a later write, which cannot leave its region.
func (s shop) testALateResponseUndoesNoToken(t *testing.T) {
	for region, service := range map[string]string{"ap": s.ap, "eu": s.eu} {
		ada := newBrowser(t)
		ada.expect("POST", service+"/cart/lamp", `200 {"lamp":1}`)
		ada.expect("GET", s.us+"/cart", `200 {"lamp":1}`)
		late := ada.overlap(service + "/cart")
		address, _ := url.Parse(service)

		check(t, s.cluster.Fault(t.Context(), "cut", region))
		ada.expect("POST", service+"/cart/lamp", `200 {"lamp":2}`)
		ada.Jar.SetCookies(address, late)
		ada.expect("GET", s.us+"/cart", "503 ")
		check(t, s.cluster.Fault(t.Context(), "heal"))
		ada.insist(s.us + "/orders/1") // until the regions are in touch again
		if cookies := ada.Jar.Cookies(address); len(cookies) != 2 {
			t.Errorf("the cookies are %v; want the shopper's and one token", cookies)
		}
	}
}

// Two reads in two regions leave two tokens of the same past. Each of the next two then gets one of those back, and removes the other.
func (s shop) testResponsesThatOverlapLeaveAToken(t *testing.T) {
	for _, services := range [][]string{{s.us, s.eu}, {s.eu, s.us}} {
		ada := newBrowser(t)
		ada.expect("POST", s.ap+"/cart/lamp", `200 {"lamp":1}`)
		address, _ := url.Parse(s.us)
		for range 4 {
			var set []*http.Cookie
			for _, service := range services {
				set = append(set, ada.overlap(service+"/cart")...)
			}
			if ada.Jar.SetCookies(address, set); len(ada.Jar.Cookies(address)) < 2 {
				t.Fatalf("the cookies are %v", ada.Jar.Cookies(address))
			}
		}
	}
}

func (s shop) setStock(t *testing.T, item, count string) {
	check(t, s.store.Set(t.Context(), client.Strong, "stock:"+item, count))
}

func (s shop) expectStock(t *testing.T, item, want string) {
	t.Helper()
	if got, _, err := s.store.Get(t.Context(), client.Strong, "stock:"+item); got != want {
		t.Errorf("the stock of %s is %q, %v; want %s", item, got, err, want)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve starts a program that ends with the test, and returns the URL that it prints.
func serve(t *testing.T, name string, arguments ...string) string {
	program := exec.CommandContext(t.Context(), name, arguments...)
	program.Stderr = os.Stderr
	output, _ := program.StdoutPipe()
	check(t, program.Start())
	t.Cleanup(func() { program.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("%s did not start; scripts/test installs what it needs", name)
	}
	return strings.TrimSpace(strings.TrimPrefix(line, "listening on "))
}

// browser has one jar for all the services, since cookies ignore ports.
type browser struct {
	*http.Client
	t *testing.T
}

func newBrowser(t *testing.T) browser {
	jar, _ := cookiejar.New(nil)
	return browser{&http.Client{Jar: jar, Timeout: time.Minute}, t}
}

// send returns the response's status and body.
func (b browser) send(method, address string) string {
	request, _ := http.NewRequest(method, address, nil)
	response, err := b.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

// overlap gets a page, and returns the response's cookies, which the jar has yet to take.
func (b browser) overlap(address string) []*http.Cookie {
	request, _ := http.NewRequest("GET", address, nil)
	for _, cookie := range b.Jar.Cookies(request.URL) {
		request.AddCookie(cookie)
	}
	response, err := http.DefaultClient.Do(request)
	check(b.t, err)
	response.Body.Close()
	return response.Cookies()
}

func (b browser) expect(method, address, prefix string) {
	b.t.Helper()
	if got := b.send(method, address); !strings.HasPrefix(got, prefix) {
		b.t.Errorf("%s %s: got %s, want %s…", method, address, got, prefix)
	}
}

// insist repeats an order for as long as it gets 503, and expects it to be settled.
func (b browser) insist(address string) string {
	b.t.Helper()
	got := b.send("PUT", address)
	for deadline := time.Now().Add(time.Minute); strings.HasPrefix(got, "503 ") && time.Now().Before(deadline); {
		got = b.send("PUT", address)
	}
	if !strings.HasPrefix(got, "200 ") {
		b.t.Errorf("PUT %s: got %s", address, got)
	}
	return got
}
