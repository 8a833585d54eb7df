package load

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

// The outcomes of a request are these, and the other HTTP statuses.
const (
	outcomeSuccess  = "200"
	outcomeSlowDown = "503"
	outcomeTimeout  = "timeout"
	outcomeReset    = "reset"
)

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// client sends prepared requests to one address. Like botocore, it writes a whole request before it reads.
type client struct {
	address string
	// tlsConfig is nil for plain HTTP.
	tlsConfig                         *tls.Config
	timeout                           time.Duration
	keepsConnections, expectsContinue bool

	mutex           sync.Mutex
	idleConnections []connection
}

// request has a header that lacks the final empty line.
type request struct {
	header string
	body   []byte
}

func (c *client) takeConnection(deadline time.Time) (connection, error) {
	c.mutex.Lock()
	if last := len(c.idleConnections) - 1; last >= 0 {
		defer c.mutex.Unlock()
		idle := c.idleConnections[last]
		c.idleConnections = c.idleConnections[:last]
		return idle, idle.SetDeadline(deadline)
	}
	c.mutex.Unlock()
	return c.openConnection(deadline)
}

func (c *client) openConnection(deadline time.Time) (connection, error) {
	socket, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", c.address)
	if err != nil {
		return connection{}, err
	}
	if c.tlsConfig != nil {
		socket = tls.Client(socket, c.tlsConfig)
	}
	return connection{socket, bufio.NewReaderSize(socket, 1024)}, socket.SetDeadline(deadline)
}

func (c *client) keepConnection(idle connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleConnections = append(c.idleConnections, idle)
}

func (c *client) closeConnections() {
	for _, idle := range c.idleConnections {
		_ = idle.Close()
	}
	c.idleConnections = nil
}

// sendRequest returns the outcome.
func (c *client) sendRequest(r request) string {
	stream, err := c.takeConnection(time.Now().Add(c.timeout))
	if err == nil {
		var status int
		var isReusable bool
		if status, isReusable, err = c.exchangeMessages(stream, r); isReusable && c.keepsConnections {
			c.keepConnection(stream)
		} else if secure, isTLS := stream.Conn.(*tls.Conn); isTLS {
			_ = secure.NetConn().Close() // An alert would wait behind an unsent body.
		} else {
			_ = stream.Close()
		}
		if err == nil {
			return strconv.Itoa(status)
		}
	}
	if os.IsTimeout(err) || errors.Is(err, os.ErrDeadlineExceeded) {
		return outcomeTimeout
	}
	return outcomeReset
}

func (c *client) exchangeMessages(stream connection, r request) (status int, isReusable bool, err error) {
	if c.expectsContinue && len(r.body) > 0 {
		if _, err := io.WriteString(stream, r.header+"Expect: 100-continue\r\n\r\n"); err != nil {
			return 0, false, err
		}
		if status, isReusable, err = readResponse(stream); status != http.StatusContinue {
			return status, isReusable, err
		}
		_, err = stream.Write(r.body)
	} else {
		_, err = (&net.Buffers{[]byte(r.header + "\r\n"), r.body}).WriteTo(stream.Conn)
	}
	if err != nil {
		return 0, false, err
	}
	return readResponse(stream)
}

func readResponse(stream connection) (status int, isReusable bool, err error) {
	response, err := http.ReadResponse(stream.reader, nil)
	if err != nil {
		return 0, false, err
	}
	err = response.Body.Close()
	return response.StatusCode, err == nil && !response.Close, err
}

// recorder collects outcomes. It is safe for concurrent use.
type recorder struct {
	startedAt   time.Time
	secondCount int

	mutex              sync.Mutex
	durationsByOutcome map[string][]time.Duration
	// countsBySecond counts each outcome by the second in which the request ended.
	countsBySecond map[string][]int
	// lateRefusals has the durations until SlowDown of the requests that began after onsetDuration.
	lateRefusals []time.Duration
}

func newRecorder(duration time.Duration) *recorder {
	return &recorder{startedAt: time.Now(), durationsByOutcome: map[string][]time.Duration{},
		secondCount: int(duration / time.Second), countsBySecond: map[string][]int{}}
}

func (r *recorder) recordRequest(sender *client, sent request) {
	start := time.Now()
	outcome := sender.sendRequest(sent)
	duration, second := time.Since(start), int(time.Since(r.startedAt)/time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.durationsByOutcome[outcome] = append(r.durationsByOutcome[outcome], duration)
	if r.countsBySecond[outcome] == nil {
		r.countsBySecond[outcome] = make([]int, r.secondCount)
	}
	if second < r.secondCount {
		r.countsBySecond[outcome][second]++
	}
	if outcome == outcomeSlowDown && start.Sub(r.startedAt) > onsetDuration {
		r.lateRefusals = append(r.lateRefusals, duration)
	}
}

// computeGoodput returns the successes per second after ignoredSeconds.
func (r *recorder) computeGoodput() (goodput float64) {
	for second, count := range r.countsBySecond[outcomeSuccess] {
		if second >= ignoredSeconds {
			goodput += float64(count)
		}
	}
	return goodput / float64(r.secondCount-ignoredSeconds)
}

// listDurations returns those of all outcomes.
func (r *recorder) listDurations() (all []time.Duration) {
	for _, durations := range r.durationsByOutcome {
		all = append(all, durations...)
	}
	return all
}

func (r *recorder) String() string {
	counts := map[string]int{}
	for outcome, durations := range r.durationsByOutcome {
		counts[outcome] = len(durations)
	}
	return fmt.Sprint(counts)
}

func computeP99Milliseconds(durations []time.Duration) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return float64(durations[len(durations)*99/100].Milliseconds())
}

// runClosedLoop keeps clientCount requests in progress.
func runClosedLoop(sender *client, requests []request, clientCount int, duration time.Duration) *recorder {
	result := newRecorder(duration)
	var group sync.WaitGroup
	for index := range clientCount {
		group.Go(func() {
			for ; time.Since(result.startedAt) < duration; index += clientCount {
				result.recordRequest(sender, requests[index%len(requests)])
			}
		})
	}
	group.Wait()
	return result
}

// runOpenLoop starts arrivalRate requests per second, except while maxClientCount are in progress.
func runOpenLoop(sender *client, requests []request, arrivalRate float64, duration time.Duration) *recorder {
	result, slots := newRecorder(duration), make(chan struct{}, maxClientCount)
	var group sync.WaitGroup
	for index := 0; time.Since(result.startedAt) < duration; index++ {
		time.Sleep(time.Until(result.startedAt.Add(time.Duration(float64(index) / arrivalRate * float64(time.Second)))))
		select {
		case slots <- struct{}{}:
			group.Go(func() {
				result.recordRequest(sender, requests[index%len(requests)])
				<-slots
			})
		default:
		}
	}
	group.Wait()
	return result
}
